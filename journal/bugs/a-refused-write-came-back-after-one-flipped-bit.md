# A refused write came back after one flipped bit

**How it showed.** A queued write was refused with 503, since only one holder took it. A bit of that holder's log rotted, the node restarted, and the write ran.

**Found by.** Not recorded.

**Cause.** The holder had logged the write and then its withdrawal. Damage in the middle of a log discards all before it, but the withdrawal was the last record, so the write was read back without it.

**Fix.** A withdrawal is logged twice, a sector apart. If the first is damaged, the write is discarded with all else before it, and if the second is, the first stands.
If a longer stretch cannot be read, the node drops the writes that have other holders, which send them again. They also stay in the log that it sets aside.

**An old disk.** A holder whose disk is put back to before the withdrawal runs the write. So does one with wrong bytes in both records and the padding, and none in the write.
That disk is just as if the write had been acknowledged and its other holder lost, and then the write must run. So no rule at the holder can help, and the gateway answers 504 whenever a holder has taken the write.
It still withdraws the write, to free its room. So that a full queue goes on answering 503, a node that has refused a write in the last ten seconds is asked before the others.
A gateway of 5eba9b2 still answers 503 after a withdrawal.

**Cost.** 4 KiB more in the log for each write that is refused after a holder has taken it. Such a write gets 504. For ten seconds after a node has refused one, a write that needs that node takes a second round trip.

**Tests.** `TestAWriteThatWasRefusedDoesNotComeBackAfterDamage`, `TestAWriteThatWasRefusedDoesNotComeBackWithABadStretchOfDisk`.

**Review.** An independent review cut the power just after a log was set aside, and the refused write ran. The doubtful writes were dropped without a sync, and only that one start knew of the sector.
They are now dropped before the new log takes the old one's place (`wal.Options.Mend`): `TestAWriteThatWasRefusedDoesNotComeBackIfThePowerFailsAsItsLogIsSetAside`. A flipped bit in each record does no harm:
`TestAWriteThatWasRefusedDoesNotComeBackAfterDamageToBothRecords`. An old disk did: `TestAWriteThatWasRefusedDoesNotComeBackWithAnOldDisk`.
