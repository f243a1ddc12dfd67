# A restore across a deletion ran undone writes again

**How it showed.** A service was deleted, deployed anew, and then restored to a time before the deletion. A retry of a write from after that time got 200, and ran again.
If the new service had no archive, or had lost it, `restore --at now` gave the deleted service's state, and `archive check` called the archive sound.
If the new deploy had failed, the empty directory that it left in the store failed every restore as damage.

**Found by.** Asking what each rule assumes of a name's incarnations, and then real processes.

**Cause.** The live ledger was taken to have all later keys unless its salt differed. A service without writes has no salt, and one from an old backup has the same salt and fewer keys.
The checks that the archive reaches the chosen time applied only to the present incarnation's timeline.

**Fix.** The catalog marks an incarnation that handed its keys on. Wherever that mark is missing, the keys are read from that incarnation's end in the archive.
A time past the end of the newest timeline is refused if the service has moved on from it. A timeline with no snapshot and no release is skipped.
A second restore from another cluster's archive also reads this cluster's, and `delete` warns if it cannot bring the archive up to date.
The first attempt told lives apart by the token key, which outlasts a deletion too.

The keys of the service that was deployed anew have another salt, and at first were dropped with a warning. The restored ledger now keeps that salt beside its own, and looks a key up under each.
Deriving salts from the token key would not have helped ledgers that exist already.

**Test.** `TestARestoreAcrossADeletionRunsNoUndoneWriteAgain`, `TestAnEarlierIncarnationDoesNotPassForThePresent`, `TestAFailedDeployHidesNoArchiveOfItsName`.
