# Some gRPC trailers vanish

**How it showed.** A call ended `OK` without six of its trailers, among them `authorization` and `if-version`.

**Found by.** An independent test of gRPC at 60fc4d91.

**Cause.** The HTTP/2 server of net/http drops the names that HTTP forbids in trailers.

**Still open.** A fix must send the trailers' frame past that filter.

**Tests.** `TestACallKeepsTrailersOfAnyName`, which is expected to fail.
