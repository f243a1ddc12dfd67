# A lost end passed the check of an archive

**Found by.** An independent test of the archive at 60fc4d91.

**How it showed.** `archive check` said "sound" without a replaced incarnation's last segments, without a name's oldest incarnation, and with gaps.

**Cause.** Nothing said what a timeline ought to hold.

**Fix.** [Records](../proving-a-restore.md) of each timeline's beginning, end and pruning. A gap within `keep` fails the check too.

**Test.** `TestASurveyFindsTheLostEndOfAReplacedIncarnation`, `TestALossDoesNotPassForPruning`, `TestAGapFailsASurveyUntilItIsOlderThanKeep`.

**Cost.** New objects. After a recovery the check fails until `keep` has passed.
