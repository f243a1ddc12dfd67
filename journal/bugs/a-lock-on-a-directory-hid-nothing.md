# A lock on a directory hid nothing

**Found by** an independent test at 168e7f81. A job held `flock /data` while it rewrote a price list, and about a hundred reads at a copy showed a mixed list.

**Cause.** The kernel serves `flock` on a directory itself, so the mount never heard of it, and the tracer watched only `fcntl`.

**Fix.** A second BPF program, on `flock_lock_inode`, records each such lock, and keeps a map of the open directories that hold one. A cut lists its mount's entries, but only once the app has taken such a lock.

| Not chosen | Why |
|---|---|
| Try the lock at each cut | The app's own `LOCK_NB` could then fail. |
| Read `/proc/locks` | It stalls every lock on the machine. |
| Send releases through the ring | Each read's shared lock would add a record, and fill the ring between cuts. |

**Cost.** A node has a map of about 1.5 MB, and each `flock` on the machine runs a short program. An app that keeps such a lock for life gets no live readers, as with a file.

**Limits.** Without BPF the lock is still not seen. If the kernel skips the program at a grant, cuts miss that one lock. If it does so at a release, or the map's 16,384 places run out, readers may be shown nothing until the next mount.

**Test.** `TestCutsReportAWriteLockOnADirectory`.
