# A full catalog could not be read, and seemed to be down

**How it showed.** With more records than its quota allows, a node that had anything to write, such as its new version, never connected. Every refused write ended its node's connection. So a group whose members had all restarted
waited for a catalog that could have answered. Commands said that it was unreachable, nothing could raise the quota, and each member rewrote its whole file every ten seconds.

**Found by.** Not recorded.

**Cause.** Any error was taken for the loss of a member.

**Fix.** A write that finds no room is tried again on the same connection, and then fails with the reason. What a node could not write as it connected stays owed. `catalog --quota` raises the limit, and the file is shrunk only if it has changed.

**Cost.** None.

**Tests.** `TestAFullCatalogCanStillBeRead`, `TestWhatAFullCatalogRefusedIsWrittenOnceItHasRoom`.

**Review.** An independent review read what stays owed while it is full, and found no fault.
