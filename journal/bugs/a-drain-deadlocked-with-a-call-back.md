# A drain deadlocked with a write whose callee called back

**How it showed.** Two services used each other. A write at the first called the second, which posted a hook to the first and then answered, all in 0.3 s.
Three clients sent such writes in a loop. `driftwell restart` then took 172 s. Meanwhile 21 of their writes got 503 or 504, and plain writes
waited for 8 to 10 s or got 503. In another run it took 18 s, and a hook's 503 made the app fail its write. `driftwell move` exited 1.
With a hook that was a read, the restart took a second.

**Found by.** An independent test of calls between services at 73141ac5.

**Cause.** `Primary.Drain` holds all new writes and waits for the running ones. Those wait for their hooks, which are new writes. The drain times out,
and is tried again until one happens to find no such write under way. Meanwhile the stalled writes raise `SlowestWrite` and fall overdue,
which by reading makes later drains longer. A webhook from an `outbound` call's server should meet the same.

**Fix.** In a service with `uses`, a drain first holds only the writes that do not come from another service, until the running ones have finished.
On real processes the restart then took 2 s and the move 1 s, and no write waited over 0.7 s, in one run each. It does nothing for a webhook from outside, or if the first write
comes from a service too.

**Test.** `TestADrainLetsInTheWriteThatARunningOneWaitsFor`.
`TestADrainLetsInAWebhookFromOutside` is an expected failure.
