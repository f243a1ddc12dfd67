# A refused write came back after one flipped bit

**How it showed.** A queued write was refused with 503, since only one holder took it. A bit of that holder's log rotted, the node restarted, and the write ran.

**Cause.** The holder had logged the write and then its withdrawal. Damage in the middle of a log discards all before it, but the withdrawal was the last record, so the write was read back without it.

**Fix.** A withdrawal is logged twice, a sector apart. If the first is damaged, the write is discarded with all else before it, and if the second is, the first stands.
If a longer stretch cannot be read, the node drops the writes that have other holders, which send them again. They also stay in the log that it sets aside.

**What is left.** A holder whose disk is put back to before the withdrawal runs the write. So does one with wrong bytes in both records and the padding, and none in the write.
That disk is just as if the write had been acknowledged and its other holder lost, and then the write must run. So no rule at the holder can help. Only the gateway could, by acknowledging in two round trips,
or by answering 504 whenever a holder has taken the write. The latter would make a full queue's refusals uncertain, and has not been tried.

**Cost.** 4 KiB more in the log for each write that is refused after a holder has taken it.

**Tests.** `TestAWriteThatWasRefusedDoesNotComeBackAfterDamage`, `TestAWriteThatWasRefusedDoesNotComeBackWithABadStretchOfDisk`.

**Review.** An independent review cut the power just after a log was set aside, and the refused write ran. The doubtful writes were dropped without a sync, and only that one start knew of the sector.
They are now dropped before the new log takes the old one's place (`wal.Options.Mend`): `TestAWriteThatWasRefusedDoesNotComeBackIfThePowerFailsAsItsLogIsSetAside`. A flipped bit in each record does no harm:
`TestAWriteThatWasRefusedDoesNotComeBackAfterDamageToBothRecords`. An old disk does: `TestAWriteThatWasRefusedDoesNotComeBackWithAnOldDisk`, an expected failure.
