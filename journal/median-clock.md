# The median clock

**Problem.** Two things went by the primary's wall clock alone, and a test showed the harm of each. A fast clock ran a job's time early, and after a loss of that claim the next primary ran it again.
A wrong clock dated the archive, so a restore gave another moment's state.

| Option | Verdict |
|---|---|
| Ask the voters before each job | Not built. A primary that is ahead would ask every second until the true time, and it does nothing for the archive. |
| Record the primary's offset in each segment, and correct at a restore | Not built. It needs a new format, and misdates the writes between a step and the next question. |
| Each node keeps a median, which every reader of the time uses | Chosen. Nothing that is stored or sent changes. |

A node asks up to six peers every 30 s, and runs their answers on by its boot clock. A step of its own clock is therefore outvoted at the very next reading.
The peers are those of the node, and not of each group, so thousands of services cost no more than one.

Three cases shaped the rest:

- **Clocks that agree.** A median of estimates would wander by half a round trip. So an answer that is within its doubt of the node's own clock counts as equal to it, and a sound cluster reads exactly what it did.
- **A paused guest.** Its boot clock stops, so the old answers are wrong, and its wall clock is right once it has been set. That looks like a step. The node asks again at once, and drops old answers unless a new one contradicts its own clock.
  For that round trip it dates writes too early.
- **A node that has just started.** It notices a new epoch of jobs before any peer has answered. So that time is worked out again from the monotonic clock before the first claim.

[A review](bugs/a-wrong-clock-held-jobs-back.md) found two ways in which one wrong clock could now stop jobs.

**Cost.** Up to six small calls from each node every 30 s. Each cut reads the boot clock twice more.

**What is left.** Most clocks must be right. A primary of 0.4.0 goes by its own, and so does a node until its first peers have answered.
Of two nodes neither can be outvoted: each dates writes by its own clock, and jobs wait for the slower for up to an hour.

**Tests.** `internal/wallclock`, `TestAFastClockAtALostPrimaryRepeatsNoTime` and `TestAPrimarysWrongClockGivesNoOtherMomentsState`.
Both of the last two used to give the code one clock, so that no program could have passed them. They now have three.
