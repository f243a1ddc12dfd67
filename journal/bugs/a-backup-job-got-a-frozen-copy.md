# A Compose file's backup job got a frozen copy of the database

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** it never saw the app's writes.

**Cause:** a mounted file became one of `files` wherever it lay, and sources were compared as text.

**Fix:** links and volumes' names are resolved. A copy of what some container can write is refused, unless it is settings, which get a note.

**Cost:** settings with an unusual name, inside a writable mount, need `--force`.

**Test:** `TestOneDirectoryIsNeverSplit`.
