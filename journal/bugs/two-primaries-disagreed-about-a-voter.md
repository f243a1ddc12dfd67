# Two primaries disagreed about a voter

**How it showed.** At Asia's peak the primary went from Tokyo to Toronto, for "49 → 44 ms", and back, for "43 → 23 ms". Then it did so again.

**Found by.** [A whole day on separate machines](../main-job.md#the-reference-day-at-session-with-the-defaults).

**Cause.** Both of Seoul's machines limped, one after the other. Tokyo removed each, and then counted it as down for ten minutes. So its commits went to America, and
Toronto, beside New York, really was better. But only Tokyo held that against them. Toronto's planner counted on a voter in Seoul, and sent the primary back.

**Fix.** A node that limps is slower by an estimated delay, and still votes if it is the best there is. It tells every node how it is doing, so all planners have the same facts.
Where a primary avoids a node for some other reason, its planner still counts that node as a possible voter, as the next primary's would.

**Tests.** `TestThePrimaryStaysThoughAllOfItsNearSiteLimps`.
