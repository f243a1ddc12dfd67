# A release missed an instance that was being made

**Found by** an independent test of instances at 60fc4d91.

**Seen:** `secrets set` succeeded during a key's slow first start, and later writes ran with the replaced secret.

**Cause:** the sweep looked only at ready rows.

**Fix:** it waits for any founding with another release, and abandons one whose founder has stopped. The directory refuses a claim with a release that it has replaced.

**Cost:** the command waits for such a start.

**Test:** `TestAReleaseAllowsForEveryInstanceThatThereIs`.
