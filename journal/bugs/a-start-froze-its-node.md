# A container's start could freeze its node for good

**How it showed.** In three runs of the suite, a restore in `TestStateKeysAndBackupsFromBeforeAnUpgradeAreWhole` lost its node as the app started. The node answered no heartbeat either, and never came back.

**Found by** repeating that restore with a busier collector, which froze four nodes of five within a minute, and reading their threads' stacks in `/proc`.

**Cause.** Go starts a child by vfork, and cannot stop that thread until the child has called exec. Libcontainer has the child change to the container's root first.
Since that root is an overlay on the node's own mount, the kernel may ask the node for its attributes. If the collector had begun to stop the world by then, nothing could answer.
A restore of 400 MiB makes garbage at just that moment, but any start of a primary could have met it. No release had this, since 0.4.0 has no layers.

**Wrong guesses.** That the machine was only crowded. Then that a slow clone stalled the collector for a while, which had the right call and the wrong cause.

**Fix.** Libcontainer is told of an empty directory beside the root. The container's first process mounts the root there once it has been executed (`container/entrance`).
Warming the attributes beforehand would only have narrowed the window, since a reader's mount invalidates them at any time.

Tests: `TestLibcontainerIsGivenNoDirectoryThatTheNodeMayServe`, and with `-full-size`, `TestBoundsAContainerStartsWhileTheNodeCollectsGarbage`, which failed two runs of three before the fix and none of three after.
