# Sums of an image

**Problem.** An image had one checksum, which a node confirmed once in each process. Since layers are replicated, an image's files are part of the state, and [later damage was spread](bugs/an-images-damage-was-spread.md).
A copy must be checked without reading the whole image, and 0.5.0 must go on accepting the directory.

## Where the sums are

| Option | Why not, or why |
|---|---|
| A file of sums beside the image's directory | 0.5.0 takes every name there for an image |
| A file of sums inside it | Its checksum would cover that, but older images would need three files rewritten, and the sums would need a check at each use |
| fs-verity | It would cover plain reads too, but needs a file system that was made for it. Not tried |
| **In memory** | The pass that makes or confirms the checksum reads every byte anyway. What it has read is right if the checksum is. No format changes |

That pass keeps 32 bytes for each name, and 8 for each block of 64 KiB. By that count, an image of 1 GiB and 50,000 files takes under 3 MB with its pack.
The sums cover names, modes, owners, sizes, targets and bytes. They leave out times and extended attributes, as the checksum does.

`Image.Checked` wraps any reader of a file, and gives only blocks that match. A mount that serves an image's files itself can use it as it is.

## What is checked

- **A new state directory** is copied through `Image.Checked`, after `Image.CheckForms`.
- **A copy-up** is checked where the overlay renames its finished copy from `work` to a new name in `upper`. The attribute `origin` would not do as its sign, since a file with several names gets none.
  The mount checks the copy, and not the image's file, which a repair may have replaced meanwhile. It does not check the copy's mode or owner.
- **The scrub and `verify`** read the image past the page cache, and hold no lock that a start needs.

Any finding makes the next use unpack the image again, without a second look. That look would go through the cache, which can hide what the disk has.

## What is left

The kernel's overlay reads an image's files without the node. So an app can read damage until the scrub comes by, and can write what it has read. To check the whole image before each start would add seconds to a failover, and still miss later damage.
