# A node that came and went kept its copy

**How it showed.** In `make soak-placement`, a backup that was cut off for seconds at a time left its service with one copy in each outage, and took its vote back after each, for ever.

**Found by.** The soak, in `make soak-placement`.

**Cause.** A copy is replaced after a minute away, and only crashes were counted.

**Fix.** A member is [unfit](../../docs/reference/placement.md#a-member-that-is-unfit) after five outages in quick succession. At most f are at once, since the fault may be the primary's.

**Cost.** A copy is made elsewhere, and the node is passed over for ten minutes.

**Tests.** `TestAMemberThatComesAndGoesIsReplaced`.

**Review.** An independent review made the primary's own link flap, and then every link alike. The service was redundant afterwards, and in the second case nothing had moved.
In seeds 5045 and 6081 of `make soak-placement`, a new primary or an operator's request gave such a node its vote back, because it was near, and one more fault then stopped the service.
Every node now counts these outages for itself, and such a node is the last choice until it has been steady for 30 s: `TestANodeThatComesAndGoesTakesNoVoteFromASoundOne`.
