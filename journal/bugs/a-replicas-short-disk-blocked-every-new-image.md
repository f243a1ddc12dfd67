# One replica's short disk blocked every new image

**How it showed.** A backup had 300 MiB left, and two other nodes had room. Every deploy of a new image failed with an error that named no node, and `status` had no warning.

**Found by.** An independent test of the core at 73141ac5.

**Cause.** A deploy is refused if too few copies can fetch its image. But images stop at 384 MiB, and a member was replaced only below 128. The command also took that refusal for an unsettled try, and ended with another node's error.

**Fix.** The refusal is final, and names the nodes. A copy that has had no room for a release's image is unfit for ten minutes or until room is made, so its group replaces it.

**Cost.** The first deploy still fails, and must be repeated. An image that is too large for most nodes can make its own service's copies move in vain.

**Test.** `TestACopyWithNoRoomForANewImageIsNamedAndReplaced`.
