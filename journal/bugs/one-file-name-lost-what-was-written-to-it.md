# One file name lost what was written to it

**How it showed.** Creating and writing `.go-fuse-epoll-hack` at the top of `state` succeeded, and the file was in no cut. Only `close` gave an error. A client can often choose a file's name.

**Found by.** Not recorded.

**Cause.** The FUSE library answers for that name itself, with a file that it makes up.

**Fix.** A lookup of it fails with `EINVAL`, before the library sees it.

**Cost.** That one name cannot be used there.

**Tests.** `TestNoNameLeadsToAFileThatIsNotInTheVolume`.
