# A pin kept costing a voter

**How it showed.** A primary that [reached too few sites](a-primary-stayed-where-it-reached-too-few-sites.md) handed over, and its pin brought it back five seconds later. Each return left the service with two voters for a minute.

**Found by.** A reviewer of the fix for [a primary that reached too few sites](a-primary-stayed-where-it-reached-too-few-sites.md).

**Cause.** The planner did not know which nodes a member reaches.

**Fix.** It plans no move to a member that reaches too few sites for the voters, while the primary reaches enough.

**Cost.** A pin waits for as long as that lasts. A leader's planner asks the members once before it first looks. An operator's `move` is not held back.

**Tests.** `TestAPinToASiteThatIsCutOffWaitsUntilItIsNot`.

**Review.** An independent review read the fix and the code around it, and found nothing.
