# Proving a restore

**The problem.** An independent test of 60fc4d91 got forks that lacked up to 20 of 25 acknowledged writes, with no warning. Each member dated cuts by itself,
and a plan took the absence of objects for the end of history.

**The rule.** A version is the state of a time only with evidence that the next version came later, or never. Otherwise the restore is refused, with the nearest times that have such evidence.
The archive's format already held all of these:

| Evidence | Why it holds |
|---|---|
| The next cut has a later time, from its own primary | A primary dates a cut before it acknowledges it. A date counts as the primary's if no later term follows in its segment, and the archiver cuts and thins segments to keep that true. |
| A later snapshot has the same version | Nothing committed in between. That also bridges a restart. |
| The group's tombstone follows in the log | `delete` and a restore in place ship it. |
| The live primary has just flushed through that entry | |

An incarnation's number is the time at which it was drawn. A plan uses that only to refuse: from then on, the previous incarnation's end is not the name's state.

**Options not taken.** None was measured.

- Trusting a follower's date if the follower seemed healthy. A paused process reads old messages as new, and a nearer witness can acknowledge first, so no bound on the error holds.
- Dropping followers' dates. After a long outage of the store and a failover, even `--force` could then reach no version in it.
- Refusing the end of a lost cluster's archive. Nothing could ever prove it, and nothing better exists, so the command goes on and says so.

**The cost.** After a primary crashes with cuts not yet stored, the time from its last stored cut to the failover is refused. So is a time just before a clock was set back by over a minute.

## What needs a new format

- The primary's time in each log entry would make the moments before a failover provable. Today a follower's date still passes for a primary's in two cases: in an old archive's
  segment that ends within its term, and when it is asked for to the nanosecond in such a segment of a new one.
- Records of each timeline's beginning, end and pruning would let a survey find every loss, and replace the use of an incarnation's number.
