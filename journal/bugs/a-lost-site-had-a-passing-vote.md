# Losing a site stopped a service whose vote was passing within it

**Found by.** The scenario `storm-sites`, in which a service stopped for 33 s.

**Cause.** For a commit or two, the site had two of four voters.

**Fix.** The leader takes one vote back with the other sites, and a leader at that site first hands over. [The design](../passing-votes.md) has the reasons, the cost and what is left.

On real processes 400 ms apart, a backup's site lost power just after the promotion of its drain. Before, no write succeeded in 23 s. With the fix, one did after 2.4 s (one run each).

**Tests.** `TestAGroupOutlivesASiteWithinWhichAVoteIsPassing`, `TestWritesGoOnWheneverASiteIsLostAsAVotePassesWithinIt`, `TestGroupKeepsItsPromisesWhileVotesPassWithinASite`.
