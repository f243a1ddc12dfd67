# Replicating the whole container

## The problem

A container's root was an overlay whose upper directory lay in memory. One write changed `/data` and made `/uploads/a`. The app then crashed
and was started again on the same node, and `/uploads/a` was gone. Docker keeps such a file. [An alarm](wrong-state.md) tried to notice those
files and held off sleep and moves, but it could not help after a crash, and had two open bugs of its own.

## The decision

The upper directory lies in the volume, so cuts cover it. [What the kernel needs for that](overlay-upper.md) is a page of its own.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where in the volume? | `.driftwell-layers` in its root, left out of listings and masked in the container. | Nesting a lone `state` beside it, as a first trial did. Every volume, export and backup would have changed its layout. |
| A new image | An empty layer. The deploy is refused while the old one has files that may be data. | Keeping the layer: a file that was merely given to another owner would hide the new code. |
| Files that an entry point generates | A rehearsal of the old release on an empty layer. What it writes again with the same bytes is no data. | Going by times: a database that recovers at its start would look generated. |
| Who mounts? | A child that shares the node's memory, and drops its descriptors first. | The node: a thread that waits for its own server cannot be killed. Another copy of the program: each start would wait for it. |
| Mount points and `/tmp` | A lower directory of their own. | The upper one: a reader and a standby would write while they are set up. |
| `scratch` outside `state` | A second overlay of the image. | An empty directory, as inside `state`. nginx needs `/var/log/nginx` to be there. |

## Standbys

A standby let nobody look up a name, and a mount of an overlay both looks and writes. The first trial therefore lost the waiting container and
`early_start`. Now the standby answers lookups in a layer, records them, and is made again if any of those changes. The kernel replaces
`work/work` at each mount and keeps it for life, but a standby's own changes are undone whenever it catches up. So the standby hands the kernel the
primary's directory as if it were new, and empties it at the promotion.

An early start goes on until it writes to its layer, or looks at a file there that is not bytecode.

## Readers

In the first trial a live reader gave a stale linearizable read: an overlay caches names, and no notification reaches it. To replace the reader at
every change of the layer would have ended live readers for any app that logs. So only a change to something that the overlay was shown replaces it.

A snapshot's container writes to the layer on its own mount, where every change is noted already. A live reader cannot, since each move undoes its
changes, the work directory included. It has the layer as a lower directory, and its own changes are listed after each answer. That takes one `fstat`
if there are none.

Logs, caches and temporary files are excused only if the spec has a `state`. Without one, `/tmp` may hold all of the data.
Those excuses were [too wide at first](bugs/litter-hid-data.md), and an app that logs outside `scratch` does lose its live readers.

## Wrong guesses

- That to open a directory means to list it. An overlay opens one to ask for its flags as it copies it up, so each temporary file of the primary's replaced the reader.
- That mounting needs no room. The kernel makes files to probe its upper file system, so an app that had used up its files could never have started again to delete some.

## Failover

The primary's node was killed eight times under each build, in alternation, on three sites 20 ms apart. The app starts in a few milliseconds, and had been
busy, so a standby waited. The figure is the longest gap between two writes that succeeded. The machine was busy, with a load of 50 to 130 on 32 cores.

| | Median | Each run, in ms |
|---|---|---|
| 0.4.0 | 103 ms | 100, 121, 129, 103, 94, 103, 95, 454 |
| With layers | 103 ms | 610, 179, 99, 130, 106, 84, 101, 99 |

All sixteen used the container that waited. The two slow runs were not traced. A cold start was not measured.

## What it costs

- **A read that logs to a file waits for a commit.** In the first trial, with sites 40 ms apart, that took it from 4 ms to 47 ms. `scratch` avoids that.
- Each cold start commits a few changes of the overlay's own, even if the app writes nothing.
- A start of the primary's app makes its standbys fill their caches again.
- A file of the image is replicated whole at its first change.
- Old layers take room until a command erases them, litter included.
- A live reader whose start changes many files, as by `chown -R`, has them all listed after each answer.
- A start that writes other bytes each time, outside litter, turns readers off and holds up a new image.

## What it misses

- Names no longer decide [what a deploy keeps](what-a-deploy-keeps.md).
- What a live reader wrote at its start is compared after each answer. If that comes to over 1 MiB, snapshots stand in.
