# One full or failed disk refused its site's new keys

**How it showed.** One of a site's two nodes had 50 MiB of disk left, or a disk that failed. Six new keys of ten got 503 at both gateways there, at every retry for a minute.

**Found by.** An independent test of the core at 73141ac5.

**Cause.** A key's founder was a fixed lot among the nearest site's live nodes, and no other was tried. A first deploy had the same flaw: it chose the node with the fewest primaries, which a full one soon is.

**Fix.** A founder says that it is unfit if its disk is full, if it is at a limit, or once the founding has met a fault of the disk. The next in line is then asked. A first deploy takes a full disk last.

**Cost.** One more call for each node that is passed over, up to 16. A disk that fails but reports free room still costs each key a withdrawn founding, and fails a first deploy that is planned there. `--primary` avoids it.

**Tests.** `TestANewKeyIsMadeElsewhereIfTheNearestDiskIsUnfit`, `TestNoFirstDeployIsPlannedAtAFullDisk`.
