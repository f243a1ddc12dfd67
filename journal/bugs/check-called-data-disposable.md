# `check` called a file of data disposable

**Found by.** An independent test at 168e7f81.

**How it showed.** An app rewrote `accounts.json` as it started, and no sample read it. `check --write` listed it under `disposable`, and said that the spec was safe.

**Cause.** The only evidence was that the samples lost nothing once the file was emptied.

**Fix.** The samples must also have changed the file, and a start must make the same bytes of it whether or not it was emptied. SQLite's `-shm` passes. Any other file is only named in a note.

**Cost.** Two more starts in the second trial. An owner must list by hand a lock file whose bytes differ at each start.

**Test.** `TestDisposableFilesAreOfferedOnlyIfTheyHoldNoData`.
