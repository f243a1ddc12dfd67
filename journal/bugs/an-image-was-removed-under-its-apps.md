# The repair of an image removed it from under its apps

**How it showed.** Two services shared an image, in which one unused byte was damaged. A backup of one repaired it. The other's app then saw none of the image's files, and said so with 200 in 20 of 20 responses.

**Found by.** An independent test of storage at 60fc4d91.

**Cause.** The store did not know who ran on an unpacked image. A repair, a failed repair and a new fetch each removed the old directory, which was the lower layer of running containers.

**Fix.** Each container holds its image from before it is set up until it is closed. The store neither prunes nor removes what is held. When sound files are in place it
keeps the old ones aside, and the holders are killed, so that they start again on the sound ones. If the image cannot be repaired, they run on.

**Cost.** A repair restarts every app on that image at the node, as a crash would. Writes that are running then end in doubt.

**Tests.** `TestNoFileIsRemovedWhileAContainerHoldsItsImage`, `TestAnAppIsStoppedWhenItsImageHasBeenRepaired`.
