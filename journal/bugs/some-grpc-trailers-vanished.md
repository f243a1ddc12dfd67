# Some gRPC trailers vanished

**How it showed.** A call ended `OK` without six of its trailers, among them `authorization` and `if-version`.

**Found by.** An independent test of gRPC at 60fc4d91.

**Cause.** The HTTP/2 server of net/http drops the names that HTTP forbids in trailers.

**Fix.** The gateway adds those names to that server's private list, by reflection. The other ways were a second HTTP/2 server, or rewriting its compressed frames.

**Cost.** A new version of Go may keep the list elsewhere, which the test would show.

**Tests.** `TestACallKeepsTrailersOfAnyName`.
