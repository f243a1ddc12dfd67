# A failed deploy's calls to another service stay done

**Found by** an independent test of releases at 60fc4d91.

**Seen:** a release marked an order as paid, charged it, and exited. The mark was undone, and the old release charged again.

**Cause:** a trial start's calls leave before anything has committed, [since it may need their replies](../ports.md#calls-between-services).

**Fix:** a trial start's calls wait for its first cut, like any others. A release that cannot become healthy without them fails in its rehearsal, while the old one serves.
With `calls_at_start`, and in a restart of the same app, each call has the start cut. So no call ever rests on state that is undone.

**Options:** letting permitted calls leave at once would keep the old release's state untouched, and would keep the double charge too. Cutting at each call for every app would break no spec, but a failed migration would then reach the old release unasked.

**Cost:** an app that opens a database through `uses` needs the key, and a deploy that lacks it fails only after `start_timeout`. With the key, the old release can get part of a failed one's writes.
Nothing tells the writes on which a call rests from the others, so dropping any could bring the double charge back. `--force` implied the key until 0.5.0. [Calls to the outside](../outbound-calls.md) have the same conflict.

**Tests:** `TestAFailedTrialStartHasToldNoOtherServiceAnything`, `TestACallThatATrialStartMayMakeWaitsForItsStateToCommit`, `TestAFailedTrialStartNamesTheServicesThatItCalled`.

**Tried:** a permitted call left at once, with no cut. The expected failure passed. In `TestACallThatATrialStartMayMakeWaitsForItsStateToCommit` the callee then heard of an order that the old release would never find, which is the double charge.
The two tests make the same writes and calls, and differ only in what the app means by them. So no rule passes both, and the change was not kept.
