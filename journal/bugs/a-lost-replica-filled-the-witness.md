# A lost replica filled the witness's disk

**How it showed.** A replica was killed under 25 MB/s of writes. Within 33 s the log had taken the witness's 800 MiB, and the service lost its quorum, though its state was 8 MiB.

**Found by.** An independent test of the core under faults, at 60fc4d91.

**Cause.** No log is truncated while a copy is missing. The log counted as filling, and then as full, only by `limits.log`. The members' disks counted only once the copy had been away for a minute.

**Fix.** While fewer than f other copies run, the log is also filling when it has used half of any member's room, so that the copy is replaced after 10 s. Writes are refused when it has used all of it.

**Cost.** On small disks, a copy is replaced and writes are refused sooner.

**Test.** `TestALostReplicaIsReplacedBeforeItsLogFillsTheWitness`.
