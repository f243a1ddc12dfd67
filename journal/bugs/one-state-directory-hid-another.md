# One state directory hid another

**How it showed.** A service had `state: /data`, and its image a link from `/alias` to `/data`. A release added `/alias`. The deploy succeeded, and every file that had been saved was gone for the app, though still in the volume.
A new order of the list, or a new image that adds such a link, would do the same.

**Found by.** Not recorded.

**Cause.** The spec keeps directories apart by their names, but they are mounted where the image's links lead. The later mount covered the earlier.

**Fix.** A first deploy or a release is refused if two directories of one container overlap once those links are followed. An overlap that the release before had, in the same order, is allowed, and so is one in a backup.

**Cost.** A first deploy with such a spec is refused even where it would have worked.

**Tests.** `TestAReleaseHidesNoDataUnderADirectoryThatIsALink`, `TestLinksMayNotPutOneStateDirectoryInAnother`.

**Review.** An independent review read it for ordinary links (`/var/run`, `/lib`) and for the next deploy of a service that already overlaps. Neither is refused. A rollback that would bring an overlap back is.
