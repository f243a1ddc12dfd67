# A connection to another service left before its caller's state had committed

**How it showed.** A service gave each connection the next ticket. Its caller's primary was cut off, connected, and the write ran again at the next primary. One key took two tickets.

**Found by.** An independent test at 168e7f81.

**Cause.** Only the app's bytes were held. The way to the outside also waited before it dialled, and the way to `uses` did not.

**Fix.** The dial waits at the same gate as the bytes. An HTTP port needs no wait, since the gateway connects only for a request.

**Cost.** The dial no longer overlaps the first commit, so a new connection to a TCP port takes longer by the shorter of the two. Not measured.

**Test.** `TestAPrimaryThatIsCutOffOpensNoConnectionToAnotherService`.
