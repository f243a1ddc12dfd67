# A deposed leader dropped a whole save in silence

**How it showed.** On a narrow link, an app saved 10 MiB as it fell asleep. Its leader was deposed while it sent that, and the next start found the state from before. No event told of it.

**Found by.** An independent test at 168e7f81.

**Cause.** The burst got the node taken for dead, and a deposed primary drops all that has not committed.

**Fix.** Besides the fix for heartbeats, the leader first [keeps the save's files](../uncut-starts.md#saves-in-doubt) on its disk, and records `save-in-doubt`.

**Cost.** That member follows the next leader only once it has written those files. The owner must copy them back.

**Test.** `TestALeaderThatIsDeposedKeepsAWholeSave`.
