# A changed variable tore a store in a layer

**Found by.** A review of the fix for [a changed secret](a-changed-secret-did-not-reach-the-app.md), before any release had it.

**How it showed.** An app without `state` recorded its number of shards at its first start. A deploy with another initial number exited 0, and the app then missed 78 of 100 keys.
Another app's SQLite file was replaced beneath its write-ahead log, and failed its integrity check.
Also, a refusal named only a key file and offered `scratch` for its directory, which hid the data beside it.

**Cause.** Each file was judged alone. One that no request has changed may still say how the others are to be read.

**Fix.** A file that the image lacks is replaced only while the layer has nothing but what a fresh start writes. One of the image is not replaced if its name begins that of some data.
Both are checked again once the old release has stopped.
The refusal names the other files that `scratch` would lose.

**Cost.** An app that makes its configuration only once, and keeps data or a log in its layer, is refused new settings until one of those is under `state` or `scratch`.

**Test.** `TestNewSettingsReplaceNoFileThatMayBePartOfAStore` and `TestNewSettingsReachTheFilesIntoWhichAStartFillsThem`.
