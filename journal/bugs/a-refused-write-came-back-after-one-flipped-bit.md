# A refused write came back after one flipped bit

**How it showed.** A queued write was refused with 503, since only one holder took it. A bit of that holder's log rotted, the node restarted, and the write ran.

**Cause.** The holder had logged the write and then its withdrawal. Damage in the middle of a log discards all before it, but the withdrawal was the last record, so the write was read back without it.

**Fix.** A withdrawal is logged twice, a sector apart. If the first is damaged, the write is discarded with all else before it, and if the second is, the first stands.
If a longer stretch cannot be read, the node drops the writes that have other holders, which send them again. They also stay in the log that it sets aside.
Wrong bytes in both records, and in nothing of the write, are not told from a disk that was put back in time.

**Cost.** 4 KiB more in the log for each write that is refused after a holder has taken it.

**Tests.** `TestAWriteThatWasRefusedDoesNotComeBackAfterDamage`, `TestAWriteThatWasRefusedDoesNotComeBackWithABadStretchOfDisk`.
