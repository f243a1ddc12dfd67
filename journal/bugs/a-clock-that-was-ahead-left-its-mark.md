# A clock that had been ahead left its mark for months

**How it showed.** In a review of the times that one node writes and another reads. If a primary's clock was 200 days ahead, later primaries made no move and gave back no copy for that long.
An unused image or a reservation that such a node had dated counted against its tenant's terms for as long.

**Found by.** A reviewer of the times that one node writes and another reads.

**Cause.** A time in the future was taken for a very recent one.

**Fix.** The planner brings such times back to the latest that its own clock could have set. An image or a reservation whose date is far off, either way, has lapsed.

**Cost.** None.

**Tests.** `TestAClockThatWasAheadHoldsUpNoLaterPlanner`, `TestAClockThatWasAheadUsesUpNoTerms`.

The same review let a node's certificate really expire, under load, and found nothing: `TestANodeWhoseCertificateHasExpiredIsInvitedAgain`.

**Review.** An independent review read the fix and found nothing.
