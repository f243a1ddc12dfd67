# A node that came and went kept its copy

**How it showed.** In `make soak-placement`, a backup that was cut off for seconds at a time left its service with one copy in each outage, and took its vote back after each, for ever.

**Cause.** A copy is replaced after a minute away, and only crashes were counted.

**Fix.** A member is [unfit](../../docs/moves.md#a-member-that-is-unfit) after five outages in quick succession. At most f are at once, since the fault may be the primary's.

**Cost.** A copy is made elsewhere, and the node is passed over for ten minutes.

**Tests.** `TestAMemberThatComesAndGoesIsReplaced`.

**Review.** An independent review made the primary's own link flap, and then every link alike. The service was redundant afterwards, and in the second case nothing had moved.
Any move or change of copies that an operator asks for forgives every node, so one that still flaps can have a vote again until five more outages. Seed 5045 of `make soak-placement` loses a second voter in that time, which is more than its f, and fails.
