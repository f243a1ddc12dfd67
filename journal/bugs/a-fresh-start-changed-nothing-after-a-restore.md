# `restart --fresh` changed nothing after a restore

**Found by.** An independent test at 168e7f81.

**How it showed.** After `restart --fresh`, a backup and a restore, the next `restart --fresh` exited 0, and the layer still had its files.

**Cause.** A layer was set aside under its release's number, and a restored service uses its numbers again. The name was taken, which passed for an earlier attempt.

**Fix.** The name also has a hash of the request's ID.

**Cost.** None.

**Tests.** `TestEveryWayBackHasTheFilesAndTheHostName`.
