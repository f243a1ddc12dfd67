# Services that woke together were all stopped at once

**Found by.** `BenchmarkStorm`, whose other services' worst wait after a storm rose from 80 to 500 ms with dozing.

**Cause.** That wait came 10 s after the storm, which was the services' `sleep`. Wakes used to take seconds, and so spread the stops. Dozers all wake within one, and nothing paced their stops. The first suspect, their next starts, was paced already.

**Fix.** A service waits for a turn to fall asleep, as it does to wake: for 10 s at most, and hardly at all while processors are idle. Its app serves meanwhile, and a request or a command ends the wait. [The figures](../storms.md#falling-asleep-in-turn).

At first a tombstone ended that wait too, each time, so the app of a half-finished delete never slept: `TestARetiredServiceStillFallsAsleep`.

**Test.** `TestOnABusyNodeServicesThatWokeTogetherFallAsleepInTurn`.
