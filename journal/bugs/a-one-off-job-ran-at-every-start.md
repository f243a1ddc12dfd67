# A Compose file's one-off job ran at every start

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** a seed erased an order after a failover.

**Cause:** any service with no port and no restart became `run: until-done`, with no note.

**Fix:** a job that may be meant to run once is refused, and each that is kept is named. Refusing all jobs would have turned away plain workers and migrations. Recording a job's success needs a new stored format.

At first an awaited job was refused only for words such as `seed`, which missed `cp /empty.db /data/shop.db`. Now it is refused unless each step is known to be harmless.

**Cost:** some harmless services need `--force` or `restart: always`. Words failed again, and [whole commands replaced them](init-keeps-a-loader-that-waits-for-its-database.md).

**Tests:** `TestAJobThatMayBeMeantToRunOnceIsRefused`, `TestAnAwaitedSeedWithAPlainNameIsRefused`, `TestAnAwaitedJobIsKeptOnlyIfEachOfItsStepsMayBeRepeated`.

[A record in the state](../deploy-jobs.md) has since replaced those refusals and their tests.
