# The four parts of a primary

## The problem

`primary.Primary` had 150 methods and 50 fields, and every change to load, cuts, readers or moves had to edit it.

- Admission and commit shared one lock, one `Pipeline` and one `Attempt` of 24 fields.
- Draining had no owner. `replica/leader` retried nine methods of `Primary` in three loops.
- What readers may see was decided inside the seal, between calls to the mount and the app, so no simulation ran it.

## The split

It was meant to change no behaviour, and the existing tests were its check. [ARCHITECTURE.md](../ARCHITECTURE.md#the-four-parts-of-a-primary) has the result.

**Admission's lock.** A write's admission and a cut's list of running writes must be ordered (I3). Two designs were weighed, and only the second was built.

| Design | Verdict |
|---|---|
| Admit writes under admission's lock alone, by the last gate that it was given | `Pipeline.Send` would keep I3. But a write could pass a gate that had just shut for a drain, run after the last cut, and end with an unknown outcome where it is now refused. |
| Decide on writes only within a call that brings the gate, under both locks | Chosen. A read needs only admission's lock until the app has answered it. `admit`'s model test holds it to that rule. |

With two locks, callers' times can arrive out of order, so admission never lets its clock go back.

**Visibility** takes facts and returns a verdict. Finding out whether a lock's owner has died reads `/proc`, so that stays outside, in `owners.go`. On the wire a verdict is
still fields of the report of locks, since 0.4.0 must read it. One function in `viewer.go` puts them there.

**A drain** is one state machine that names its next step. Its three loops turned out to be one course with four purposes.

## What it costs

- A write takes admission's lock several times within the pipeline's. That was not timed.
- A read no longer looks for long polls or for writes to admit as it passes. The timer that was always set for those does.
- The simulation has no locks, live readers or long writes. So it runs only the plain paths of `visibility` and `drain`, and their own model tests cover more.
