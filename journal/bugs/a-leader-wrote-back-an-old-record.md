# After a rebuild of the catalog, a leader's old record undid later ones, or was ignored

**How it showed.** A node missed some changes to a service's record, the catalog's data was lost, and that node then became the primary.

- It had missed some deploys. The next deploy swapped one host for another and exited 0, but the other nodes answered 404 for the new host, and still served the old.
- It had missed the end of the first deploy. The service went back to `creating` everywhere, its founder abandoned it, and all its copies were set aside.

**Found by.** A tester of the operator's tools, on real processes.

**Cause.** A leader writes back its own mirror's record, and mirrors took or refused the whole of that by its voters and then its revision.
With the same voters, the revision went on from the old one, below what the others had. With later voters, the old state and the old release won too.
A node also said that it had heard of a record which it had refused. And the old record's hosts overwrote another service's claims, which the next change then deleted.

**Fix.**

- Two records of one incarnation are merged: `ready` never gives way to `creating`, nor a release to an earlier one, nor the ages that a recovery recorded to none (`catchUp`). Any mirror writes `ready` back.
- A change that finds that etcd has lost the record makes the revision leap.
- A node that is left with an earlier release does not count as having heard of a deploy.
- A host is refused if another service's record has it, whether or not etcd has the claim.

**Cost.** Revisions are large numbers after a loss. The release is not merged across a restart of the whole group, which may have been restored to an earlier one.
So the leader [writes its release with its voters](a-leader-forgot-the-deploys-that-it-had-missed.md). Nodes of 5eba9b2 merge nothing.
If the catalog was restored to a record as late as the leader's, nothing leaps, and a mirror that had more keeps its old hints of the primary until the voters change.

**Tests.** `TestMirrorsFollowALeaderThatHadMissedChangesBeforeARebuild`, `TestALeaderThatMissedTheEndOfADeployDoesNotUndoIt`, `TestAnOldRecordThatIsWrittenBackFreesNoOtherServicesHost`, `TestAnOldRecordThatIsWrittenBackLosesNoRecoveredAge`,
and `TestARestartedGroupMayGoBackToAnEarlierRelease` for the exception. The answer to an announcement has no test.
