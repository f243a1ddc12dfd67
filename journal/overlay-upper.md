# A volume as an overlay's upper directory

## The problem

To replicate all that a container writes, its overlay's upper and work directories must lie in the volume. The kernel
asks more of such a file system than apps do. Without whiteouts, no file of the image can be removed or renamed.

## What was added

| The kernel needs | Choice | Why |
|---|---|---|
| Whiteouts | A file whose type is "character device". The volume stores no device number, so it is always 0:0. | The index, cuts, sums, transfers and archives carry a file's mode already. None needed a new field. |
| `RENAME_WHITEOUT` | One step of the view. | A cut between the rename and the whiteout would show the image's file under both names. |
| `user.overlay.origin` | Stored empty, which the kernel reads as "unknown". | Its value is a handle of a file on one node's disk. |
| `O_TMPFILE` | A file with no links, which the next primary drops as it drops any deleted file. | Apps use it in `/tmp`. With it, an overlay copies a file up without a name. Layers [no longer have it](bugs/a-changed-file-of-the-image-was-unusable.md). |

Whiteouts, and the emptying of `origin`, apply only below one directory of the volume, which the mount is told of once
the cluster's version allows layers. One switch for the whole mount was the first idea. But any process may make a
whiteout, so an app could then have put one under `state`, where an export cannot show it.

0.4.0 refuses a whiteout and does not misread it. Its decoder rejects the mode, in a cut, a copy or an archive, and its
tar reader rejects a character device, in a backup.

A layer need not have any whiteout, though, and 0.4.0 would then take it for the app's own files. So the directory of
layers is made with one in it.

## Exports

An export's directory stays the state alone. Each layer becomes a tar in the format of an image's layer, in a directory
beside it, which `--import` finds by its name.

- **Inside the export's directory** would keep the two together. But an app that is given that directory would find a
  strange entry in its data. That place is used only if there is no state.
- **Only with an option** would have made `export`, `delete` and `--import` lose files in silence.

A layer holds only differences from one image, so an import onto another is refused. The cost is that whoever copies
only the export's directory leaves the layers behind, although `export` names them.

## Temporary files and cuts

Cuts do not flush a file that has no name. A file from `O_TMPFILE` can get one at any moment, by a link.

- **Begin to flush it at the link.** Not built. The write log, the doubts about overtaken writebacks and the comparison
  of times each drop what they know of a nameless file, and each would have needed a way back.
- **Flush it from the start.** Chosen, since every argument about named files then holds as it is. A file that is opened
  with `O_EXCL` can never be linked, and is left out.

## What it costs

- A temporary file without `O_EXCL` was replicated while it was open, even if it never got a name. The volume
  [now withholds its bytes](idle-files.md#files-with-no-name).
- A copy-up replicates the whole file. A cut within it holds the part that was copied, which no app can see.

No time was measured. `TestEveryCutOfAnOverlaysUpperDirectoryMountsAsAStateThatTheAppHad` takes cuts without pause during
twelve changes, builds each on a second copy, and mounts it. It repeats that until a cut has fallen within a copy-up.
