# An old mirror erased every copy of a live service

**How it showed.** A node lost power during a first deploy, and returned to a rebuilt catalog. It took the deploy for unfinished and wrote a tombstone, on which all members erased their copies.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** That guess left the same tombstone as an operator's `delete`.

**Fix.** Its tombstone is marked as abandoned. The service's own ready record outranks it, and a later deploy of the name does not list it as an ancestor, so the two would be rivals.
`fateOf` in `replica/ended.go` alone decides what is erased: a deleted service, and a founder's copy that bears its own mark that the deploy never finished. All else is set aside.

**Cost.** If a founder is lost after others have copied from it and before its deploy has finished, their copies are set aside until an operator removes them. One more field in the record, which 5eba9b2 ignores.

**Tests.** `TestAnOldMirrorCannotAbandonAServiceThatHasServed`, `TestAServiceOutranksTheAbandonmentOfItsDeploy`, `TestOnlyADeletionErasesACopyThatHasServed`, `TestNothingElseErasesACopy`.

**Review.** An independent review read every path to an erasure. It found that [a failed listing erased a copy](a-witness-log-was-erased-with-acknowledged-writes.md) that was to be set aside.
