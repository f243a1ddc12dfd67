# A withdrawn deploy ended a service that had served

**How it showed.** A rebuilt catalog was unsealed with only the record of a deploy in progress, and an operator deleted that.
The deploy had finished, and the tombstone replaced the running service's record at the nodes that were away.

**Found by.** Reading, and then a test of the catalog.

**Cause.** The tombstone says that the service never took a write, on which nodes erase all of it. It could contest nothing.

**Fix.** No one history both finishes a deploy and withdraws it, so those two records are rivals. If an operator confirms the
deletion, that counts as forced, and the copies are quarantined.

**Test.** `TestAServiceThatHasServedContestsTheWithdrawalOfItsDeploy`.
