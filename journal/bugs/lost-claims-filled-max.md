# Claims whose replies were lost filled `max`

**How it showed.** Two first writes got 503 behind a link that was cut one way. Their keys stayed `creating`, and the
service refused a third instance of four.

**Found by.** An independent test of instances at 60fc4d91.

**Cause.** Only nodes that had the row in their mirror saw a founding to its end, and none had.

**Fix.** The directory asks the founder of any claim that is three seconds old, and abandons it if that has stopped.

**Tests.** `TestAClaimWhoseReplyWasLostGivesItsRoomBack`.

**Cost.** One more call for each slow founding.
