# Ordinary file work

**Problem.** Work on many small files took up to 29 times as long as on ext4. The cost is requests times wake-ups: the app
sleeps for each request, and to wake its processor takes longer than any answer.

## Results

Three nodes shared four cores of a virtual machine whose load was 90 to 300 on 32. Each time is the median of two runs, ends when the
work has committed, and is divided by that of a new ext4 on the same cores. Repeats differ by a quarter, and the builds did not take
turns, so only the counts and the large differences mean anything. "Now" also has other changes to the log and the gateway.

| Work | Times ext4, before | Now | Requests for each file or round, before | Now | Target |
|---|---|---|---|---|---|
| `find`, 25,000 names | 5.1–8.9 | **1.0–1.1** | 0.4 | 0 | 1.5 |
| `git status` | 7.2–9.3 | **1.2–1.4** | 1,835 | 58 | 1.5 |
| `grep -r`, 15,000 warm files | 10–12 | 7.5–7.9 | 2.8 | 2.4 | 1.5, missed |
| untar, 5,000 files | 13–14 | 11–14 | 10.8 | 9.7 | 5, missed |
| `rm -r` of those | 8.2–8.6 | 6.0–8.9 | 5.2 | 3.9 | 5, missed |
| An append with `flock`, opened each time | 13 | 14–19 | 5.1 | 5.1–5.5 | 5, missed |
| PHP sessions in a loop | 7.4 | 6.2 | 6.8 | 6.8 | 5, missed |
| PHP sessions by HTTP | 4.9–6.0 | 4.6 | 6.6 | 6.6 | 5 |
| SQLite reads by HTTP | 2.7 | 2.5 | 4.3 | 4.4 | 5 |
| `git clone` | 2.5 | 2.1 | 7.8 | 6.8 | 5 |
| RocksDB, filled and compacted | | 1.9 | | | 5 |
| SQLite with a rollback journal * | 4.8–5.0 | 4.0 | 20.5 | 18.2 | 5 |
| Maildir * | 11–13 | 10–13 | 20.6 | 14.0 | |
| Write and rename * | 7.9–12 | 7.5 | 12.2 | 10.1 | |

Rows marked * sync each change, and are compared with ext4 that does not. Against ext4 that does, they take under 0.6 of its time.

## The floor

The app waited about 55 µs for each request here, even while the server polled without a break. A server in C that does nothing takes about 26 on a calmer machine.
What is left of the requests is the kernel's policy under the writeback cache.

| Work | The app waits for | ext4, µs | With 26 µs for each wait |
|---|---|---|---|
| Reading a warm file | open, and a getattr after each close unless a listing has prefetched that | 10 | 3.6× or more |
| An append | open, getattr, getxattr, write | 13 | 9× |
| A file of an untar | lookup, create, write, three setattr, two getxattr | 48 | 5.3× |
| Removing a file | unlink, and a setattr for its ctime | 36 | 2.4× |

So reading cannot come within 1.5× while opens are sent, nor without them while each close costs a getattr. [Flags for dirtied files](idle-files.md)
could stand in for opens in a cut, but I1 would then rest on BPF for every file, and warming, `flock` and `hold: sync` need them too. That was not built.
The getxattr cannot be refused, because the container's overlay lies on the same mount and keeps its own marks in extended attributes.

| Tried, taking turns in one cluster | untar, s | Sleeps of the server |
|---|---|---|
| A busy poll rests for 50 ms after any yield of over 1 ms, as before | 2.93, 2.71, 2.46 | 8,285 |
| **It rests only after two within 5 ms** | 2.80, 2.28, 2.27 | 1,277 |
| It never rests, which is bad on a crowded machine | 2.59, 1.83, 2.39 | 291 |

Two wrong guesses, each in two runs. To poll without yielding was slower (3.3 and 3.7 s against 2.4), probably since the app is often woken on the server's processor. And
a busy loop at `SCHED_IDLE` on each core, so that none halts, gained a sixth for `grep` and nothing for appends or untar.

**A large write is not the mount's.** 1 GiB took 12 s and 37 s of CPU on the three nodes, spread over the encoder, TLS, the logs and the block files. The mount and its view took under a tenth of that.
Larger requests were therefore not tried. On a mount alone, with a cut every 20 ms, 256 MiB of stores through `mmap` took 1.2 s against 0.26 on ext4, which is also less than replication takes.

## Listings

A listing took five requests: opendir, readdirplus, readdir, getattr and releasedir. A primary's mount now refuses opendir, on
which the kernel opens directories by itself and keeps their listings. That needs offsets which mean something with no handle.

| An offset is | Verdict |
|---|---|
| A count of entries, as before | No. A removal shifts the rest, so a listing would skip names. |
| A version of the directory and an index | No. With no release, nothing says when a version may be dropped. |
| The inode's number | No. Two links in one directory share it. |
| A hash, with the names in their own order | No. A listing could not go on after a name that has gone, short of keeping every such name. |
| The secret rank by which the volume's tree is a heap | No. Copies would list in different orders, and so answer differently. |
| **A fixed hash, with the names in its order** | Built, as in ext4. A large directory is sorted once, and then follows the volume's differences. |

Three things rested on directory handles, or met the kernel's copy.

- **The marker** behind writeback was the release of the root. A first trial left that out, and RocksDB hung in `fallocate`. It is now the release of a file that is in no volume.
- **The prefetcher's** listings would have been kept as the directory's. It now lists at an offset that no name has. The kernel asks for attributes there only if it always does,
  so before Linux 6.16 a cold listing gets 25 names for each request in place of some 100.
- **A fault of the kernel's.** If its copy ends exactly at the end of a page, a thread that seeks an offset which the copy lacks is told that the listing has ended. That would lose names in one
  directory of 128, when two listings overlap a removal: without the guard, a test lists 8 names of 127. The mount computes the copy's length, and drops such a copy, or one that may span a change.

## A directory's attributes

Each change of a name cost a getattr, which [the page on capture](capture.md#round-trips-for-a-rollback-journal) had blamed on the kernel. The mount's own notification caused it.
That is needed only while another thread may hold an unused answer, and a thread has used its answer once it asks again (`answers.go`).
That has since gone: [a directory that keeps changing now costs a getattr at each use](bugs/a-stat-met-attributes-that-were-half-stored.md), and the table above is from before.

The tests of listings, holes and idle files also pass on Debian's Linux 6.1 and 6.12, under emulation.

## What programs expect

**Holes.** The kernel sends `lseek` with the file locked and not flushed, so the view may have a hole where the app has written. `cp` would then copy zeros.
The flusher cannot `fsync` past that lock, and to drop the whole file's pages would empty its cache. So the mount has the kernel drop only the pages within the hole, which writes back any that are dirty.

| Public suite, run on a primary's mount amid cuts | Result |
|---|---|
| pjdfstest, 8,798 checks | All failures come from `mknod` of a device, which is refused on purpose. |
| xfstests' `fsx`: 30,000 operations, and 10,000 with `O_DIRECT` | Passed. |
| `fsstress`, 4 processes of 3,000 operations | Passed, and the last cut equalled what the app saw. |
| `seek_sanity_test`, 22 cases | One writes past 16 TiB. ext4 refuses that call, but FUSE has no way to tell the kernel of a limit, so the mount fails. |
| `holetest`, `t_dir_offset2`, `t_readdir_3`, `rewinddir-test`, `readdir-while-renames` | Passed. |

**Identity.** The host's name, `/etc/machine-id` and the inode numbers of the volume were the same at every start, and FUSE's `fsid` is always zero. The hardware address was random, and is now fixed.
The inode numbers of files that are still the image's are those of the node's disk. **`st_dev` is not fixed,** and the manual says so.

| To fix `st_dev` | Why not |
|---|---|
| Take up the lower numbers before mounting | The kernel gives out the lowest that is free on the machine. Each service would need a number that is free on every node, and thousands of mounts to reach it. |
| `fuseblk`, on a loop device of a chosen number | Two mounts of one kernel cannot share a number, and a primary and its standby may share a kernel. Its releases are also synchronous. |
| Answer `stat` through seccomp | A round trip for each call. |
