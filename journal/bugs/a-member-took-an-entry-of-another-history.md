# A member took an entry of another history

**How it showed.** Two histories had a leader each in one term, and the same member IDs. A member of one took an entry from the other's leader.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** Only a configuration showed which history a message was of, and an append carries none.

**Fix.** Appends, commit notices, pings and asks for leases name the last two restarts in the sender's log. A member drops those that cannot have come from its own configuration.

**Cost.** About 14 bytes in each such message, once the group has restarted. A member that is two restarts behind waits for a ping.

**Tests.** `TestAMemberTakesNoEntryFromALeaderThatIsInBothHistories`.

**Review.** An independent review read it for a member that drops its own leader's messages for good, and found none: a ping's configuration is adopted before its stamp is judged.
