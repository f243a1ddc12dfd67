# A renamed service's store began empty

**Found by.** An independent test at 168e7f81.

**How it showed.** A fork or a renamed restore served an empty store, if the app named its files after its host name or `DRIFTWELL_INSTANCE`.

**Cause.** Both came from the service's present name.

**Fix.** The release keeps the former names, and a backup carries them. An instance must have its own key, so its restore under another is refused if a file is named after the old one, and warns otherwise.

**Cost.** A fork has its original's host name. An import still gets the new one, and so does a restore before `upgrade finish`.

**Tests.** `TestTheNamesOfARestoredStateOutlastItsRelease`, `TestEveryWayBackHasTheFilesAndTheHostName`, `TestACopyOfAnInstanceKeepsItsKeyOrIsRefused`.
