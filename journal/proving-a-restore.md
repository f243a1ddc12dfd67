# Proving a restore

**The problem.** An independent test of 60fc4d91 got forks that lacked up to 20 of 25 acknowledged writes, with no warning. Each member dated cuts by itself,
and a plan took the absence of objects for the end of history.

**The rule.** A version is the state of a time only with evidence that the next version came later, or never. Otherwise the restore is refused, with the nearest times that have such evidence.
These count as evidence:

| Evidence | Why it holds |
|---|---|
| The next cut has a later stamp | The primary stamps a cut after the seal and before the proposal, so no write in it was sent later, or acknowledged earlier. |
| Without stamps, the next cut has a later time, from its own primary | A primary dates a cut before it acknowledges it. A date counts as the primary's if no later term follows in its segment, and the archiver cuts and thins segments to keep that true. |
| A later snapshot has the same version | Nothing committed in between, unless the log says so: a deposed leader may pin an old version late. That also bridges a restart. |
| The group's tombstone follows in the log | `delete` and a restore in place ship it, and nothing after it. |
| The live primary has just flushed through that entry | |

An incarnation's number is the time at which it was drawn. A plan uses that only to refuse: from then on, the previous incarnation's end is not the name's state, unless the `begin` record gives a later start.

**Options not taken.** None was measured.

- Trusting a follower's date if the follower seemed healthy. A paused process reads old messages as new, and a nearer witness can acknowledge first, so no bound on the error holds.
- Dropping followers' dates. After a long outage of the store and a failover, even `--force` could then reach no version in it.
- Refusing `now` for a lost cluster's archive. It was built and taken back, since it broke the documented command for a disaster. There `now` names the last stored state, and only an explicit later time is refused.
- Going back up to five seconds for a cut at which no write ran. 60fc4d91 did, and so left out acknowledged writes.

**The cost.** A time just before a clock was set back by over a minute is refused. Without stamps, so is the time from a crashed primary's last stored cut to the failover.

## Stamps and records, from cluster version 4

A stamp has the time, the version and the release: 10 to 13 bytes a cut. With the time alone, a member that has restarted could not say which release a cut ran without replaying it.

| Record | Stored | Shows the loss of |
|---|---|---|
| `begin`: the owner, `keep`, the first entry, the timeline before, and when the incarnation took the name | After the first start, or at `upgrade finish` | The first base, or a whole earlier timeline |
| `end` | After the tombstone's segment, or by the next timeline's leader | The last segments |
| `pruned` | Before a removal | Whatever is missing after its entry |
| `joined` | When the timeline before has been given the log up to this one | Nothing. That timeline then stands in for a first base whose upload was cut short. |
| `resumed` | When a spec turns the archive on again | Nothing. It tells a wanted gap from a failure. |

The store has no conditional write, so a record's name holds its entry, and writers can only make duplicates. A full store takes no record, so the removal of a whole timeline goes on without one.

Three holes would have made every check fail, and were closed instead:

- **After a restart,** the old timeline gets the log up to the new one's first base, and not only up to the restart. Otherwise the writes between the two would have no base, and restarts during an outage of the store would each need a timeline.
  The member must show that the timeline's last entry is of its own history.
- **A founder pins its first base before it asks the store anything,** and keeps it through an outage of up to six hours, or ten seconds for an instance. That keeps replaced blocks on the disk, until the disk runs short.
  It finishes that upload even if the primary moves.
- **A store that a deploy leaves** is tried for ten minutes with the writes from before that.

A follower's date without a stamp still passes for a primary's in two cases: in a segment by 60fc4d91 that ends within its term, and when it is asked for to the nanosecond in such a segment of a later program.
