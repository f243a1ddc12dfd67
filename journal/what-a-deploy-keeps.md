# What a deploy keeps

## The problem

An independent test at 168e7f81 showed about a dozen ways in which a deploy hid, tore or revived the files of a [layer](layers.md), nearly all with an exit code of 0.
The code imitated the overlay in parts, told data from litter by name, and tied a layer to nothing but its image.

## The decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What does a container see at a path? | One resolver, which a test compares with the kernel's overlay on random images and changes. | Mounting the overlay to copy from it: a carry would then copy every byte, where it now renames. |
| A new state directory where the app has changed something | The old image's files under the layer's. | The new image's: a store that was made at build time is torn. |
| A directory that has files, over others in the layer | No merge. The usual refusal for hidden files applies. | Merging by name, which mixes two stores. |
| The order of mounts | The root's scratch first, and the rest by name as before. | Sorting all by their resolved paths: of two state directories that links nest, a live service would suddenly see the other. |
| What is litter? | Nothing but bytecode. | Better patterns. Each earlier refinement had left another kind of data out. |
| A layer that returns | The history says whether `--force` left it. If not it is set aside, and otherwise it is refused beside newer files. | Always beginning empty: a rollback would not undo a mistaken `--force`. A mark in the layer: those of 0.5.0 have none. |

## New settings

Docker makes a new container when a variable changes. A layer may hold data, so that would hide it. Instead, each release is started on an empty layer, and the new one on the live layer too.

| A file | What happens |
|---|---|
| that both fresh starts write alike, or that neither writes | It stays, unless it has an old secret, or is a file of the image that has gained another old value. |
| that the new release's start renews by itself | It stays. |
| that is just as the old release's fresh start writes it | It gets the bytes on which two fresh starts of the new release agree, unless it [may be part of a store](bugs/a-changed-variable-tore-a-store.md). |
| any other | The release is refused. |

A first idea was to remove every file that a fresh start makes again. That tears a store whose constant files are among them, and leaves a placeholder in use if a marker tells the entry point to skip its work.
To refuse whenever the layer has data was simpler, but an app without `state` could then never change a secret.

## What it misses

- A value that is shorter than six bytes, or is encoded, goes unnoticed in a file that every start changes, or that only requests write.
- A file that only the new settings would make is not added, if a marker has the entry point skip it.
- "Newer" compares files' times of change with the time of a release. If the service moved to a node whose clock is behind, and wrote only within that difference, a layer that `--force` left comes back unasked.
- A restore makes no private starts, so [the layer keeps the settings of its moment](open.md#images-and-restores).
- A file of the image is replaced even if it is part of a store in the layer, unless another file's name begins with its own.
- A change of only a file's owner or mode stays behind with no refusal.
- A forced rollback brings back all that `--force` had left, caches included.
