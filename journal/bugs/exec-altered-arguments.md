# `exec` altered arguments that were not UTF-8

**Found by** an independent test of releases at 60fc4d91.

**Seen:** two commands for files with Latin-1 names both wrote to a third file.

**Cause:** the arguments travel as JSON strings.

**Fix:** such a command is refused, with status 126. Sending bytes would need every primary to understand them.

**Cost:** such a name needs a shell in the container.

**Test:** `TestAnArgumentThatWouldBeAlteredIsRefused`.
