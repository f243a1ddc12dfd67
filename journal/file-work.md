# Ordinary file work

**Problem.** Work on many small files took up to 29 times as long as on ext4. The cost is requests times wake-ups: the app
sleeps for each request, and to wake its processor takes longer than any answer.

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
  directory of 128, when two listings overlap a removal. The mount computes the copy's length, and drops such a copy, or one that may span a change.

## A directory's attributes

Each change of a name cost a getattr, which [the page on capture](capture.md#round-trips-for-a-rollback-journal) had blamed on the kernel. The mount's own notification caused it.
That is needed only while another thread may hold an unused answer, and a thread has used its answer once it asks again (`answers.go`).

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
