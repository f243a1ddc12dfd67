# Batches slowed a failover

**How it showed.** A leader died at 1,000 entries a second, with voters 10 and 100 ms away. On a virtual clock, its successor could start the app 330 ms after that was noticed. Without [batches](../wake-ups.md) it took 110.

**Found by.** A review, before any release had it.

**Cause.** The far voter was sent its entries up to 10 ms late, so the last ones died with the leader. The survivors' logs then ended differently, and they could not infer the last commit.
The successor needed a commit of its own, and the far voter rejected its first append. Each of those takes a round trip.

**Fix.** A voter is sent each entry at once. It still syncs in batches, and only learners are sent batches. Relaying the entries during the election would have saved only one of the two trips, and was not built.

**Cost.** An unread far voter gets a message for each entry, and not one in 10 ms. One that is read also gets each commit's notice, as in 0.4.0. The CPU for that was not measured.

**Tests.** `TestABusyLeadersSuccessorNeedsNoCommitOfItsOwnToStart`.

The fix changed every simulated run, and none of the hundred fixed seeds then found the planted bug "a primary follows a failed one without a barrier". Of 400 other seeds, 22 did.
So a simulated primary now also fails just after proposing an entry that a stalled link holds up. With that, 43 of 300 seeds find the bug.
