# A lost copy kept its sleeping leader open for an hour

**How it showed.** After [the fix for the missing catalog](no-successor-slept-without-the-catalog.md) its test passed, and the same run on real processes was no better. The catalog's return did not help either.

**Cause.** With automatic placement, which is the default, a leader stays open while it has more than f+1 copies, so that the planner can give one back. A lost copy counted, and a group forgets it only after an hour.
So every group that had lost a copy was polled all that time. The test had manual placement.

A planner that once found nothing to do also never looked again until a request came, so a copy that returned later was not given back.

**Fix.** Only copies whose node is up count, and an idle planner looks again each minute for as long as its leader is open.

**Tests.** `TestASuccessorSleepsWithoutTheCatalogAndPublishesWhenItIsBack`.
