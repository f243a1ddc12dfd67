# `init --compose` drops a `tmpfs` over a directory of the image, and does not say so

**How it showed.** A service has `user: "1000"` and `tmpfs: ["/spool:uid=1000,mode=1777"]`. Its image has a `/spool` of root's, with a file in it. The list does not name the mount.
After the deploy the app got "Permission denied" there, and saw the image's file. It works if the image lacks the directory. `/var/run` does the same. Docker was not run.

**Found by.** An independent test of Compose files at 6258d9af.

**Cause.** `tmpfs` (internal/compose/volumes.go) cuts the options off, and `listMountPoints` (volumes.go) lists the path under `directories`, which makes only what is missing.

**Fix.** The list names each such `tmpfs`, and says how it differs. A spec has no key that covers a directory of the image, and the converter reads no layers, so it cannot tell whether the image has one. Refusing them all would turn away every `tmpfs: /run`, for a difference that loses no data.

**Test.** `TestATmpfsOutsideTheStateIsNamed`.
