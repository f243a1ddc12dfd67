# A primary with a nearly full disk refused all writes, and never handed over

**How it showed.** A service with 400 MiB of state did not grow. Its primary's node had about 320 MiB free, and its backup's over 1.8 GiB.
All 288 writes of 8 bytes in 90 s got 503 `full`, at every gateway. The primary stayed, `status` said "Redundant: yes" with no notice, and there was no event.
That breaks P52: a full disk is to cost its node's part, and not the service.

**Found by.** An independent test of the core under faults at 0b975d79.

**Steps.**

1. Start three sites of 3 GiB, deploy a service with its primary at a, and write 400 MiB.
2. Run `driftwell dev fill-disk a --leave 300MiB`. Or inject no fault: give a only 1,200 MiB, and let a second service grow there until it is refused.
3. Send small writes to the first service. With `--leave 200MiB` the primary hands over at once, and they succeed.

**Cause.** Writes were refused below the reserve, plus a quarter of the state, plus twice the body. The reconciler looked for another node only below the reserve. Between the two lines nothing acted.

**Fix.** Both now ask [one account](../disk-account.md), as do the choice of the next primary, the planner and `status`.

**Cost.** A service that itself fills its primary's disk now moves too, where it used to stay and be refused.

**Tests.** `TestAPrimaryLeavesADiskThatIsAboveTheReserveAndRefusesItsWrites`, `TestRandomConsumersOfUnequalDisksStopNothingForGood`.
