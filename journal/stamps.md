# Only the ledger dates a queued write

**Problem.** A queued write may run only while the ledger would still remember its key (I13), so each write needs a date.
Gateways took it from the catalog, and a continent that was cut off kept the date of the moment of the cut. To keep such
writes from expiring at once, holders [dated them again by the nodes' boot clocks](queued-writes.md#age-without-a-wall-clock).
That grew to five mechanisms: readings of every other node's clock, a file for those readings, a poll of all nodes at each
refusal, the age of each recovery in the catalog, and a leap of the ledger's age after a restore. Five expected failures
remained. In three a write ran twice, since a clock that has stood still looks just like a fresh write. All of them assumed
that a gateway may not refuse.

**The rule now.** A write carries one stamp, from the ledger, and nothing changes it but a client's retry or the owner's
`queue --run`. A gateway that cannot be sure that its stamp is fresh does not queue. A node's clock can thus make a write be
refused or expire, and can never make it run twice.

## Where a gateway gets its stamp

| Option | Outcome |
|---|---|
| From the catalog, fresh while the mirror is current | Rejected on paper. The primary may be the one that is cut off from the catalog, and an idle ledger publishes nothing, so silence proves nothing. |
| The same, and only while most voters answer heartbeats | This was my first design. It holds in clean partitions. But the catalog's date is also stale after a deploy that adds the first queued route, after `recover`, after `restore`, after a rebuilt catalog, and while etcd is full. Clocks had hidden all five, and each would have needed a rule. |
| Stop the ledger from forgetting beyond the published date | Rejected on paper. An outage of the catalog would fill ledgers, and waiting writes would expire the moment that it ended. |
| Send a delivery that is sure to be refused, and read the refusal's date | It needs no new call, and works with old primaries. But it wakes a sleeping service, for every node. |
| **Ask the leader, and time the answer on the asker's clock** | Chosen. It is how staleness is bounded too. A quorum confirms the leader first. A suspended copy answers from memory. My first version counted the question as a use of an open copy, so a sleeping service that was asked often was never suspended. |

A stamp is tied to the release that the asker knew, since a deploy can change how long keys are kept. A node that cannot
reach the primary asks the other members and its four nearest neighbours, and takes their stamp with its age. That replaces
the file of clock readings. If a whole continent restarts while it is cut off, nothing but a wall clock could say how long
that has lasted, so it refuses.

By calculation, each node makes one call for each service with a queue every 45 minutes, by default, and never more than one
in 5 s while the primary answers. The catalog no longer takes a write for each such service every 90 minutes.

## How long a cut-off site goes on

With L as half of `idempotency.keys`, the ledger kept keys for L beyond their promised life. The stamp's age and the write's
wait must both fit in that margin.

| Margin | A write can wait | A cut-off site takes writes for | Keys are kept, by default |
|---|---|---|---|
| L, shared equally | 6 h, in place of 12 | about 2 h | 36 h |
| **2L** | **12 h, as before** | **8¼ to 10½ h** | **48 h** |

The second keeps the promise about waiting (P45), and changes only that about cut-off sites (P46), which had no limit. It costs
a third more room for keys, in services with a queued route. Of the second L, one eighth is for the step that an idle ledger
takes at its next write. A stamp may be an eighth old when it is read, and is renewed every sixteenth.

Without a fresh stamp a write goes to the primary like any other, and gets 503 only if that fails. That write also makes the
ledger pass a milestone, so a ledger whose last one is too old cures itself.

## Why a stamp does not outlast a reboot

After a blackout no node queues until it reaches a leader. A stamp on disk would close that gap, and could not make a write run
twice, since the ledger judges every stamp. What a node lacks after a power cut is the stamp's *age*. These are from reading.

| The age would come from | Outcome |
|---|---|
| Nothing: the time off counts as none | Right only if the primary was off too, and a node cannot tell that from its own continent's blackout. After two days off it would give 202 for writes that have already expired. |
| The wall clock | A machine that boots without a working clock does the same, and the fault model allows clocks to jump. |
| The boot clock, within one boot | Safe, but no help after a power cut. It [covers processes that restart](bugs/a-restart-lost-a-cut-off-sites-stamps.md). |
| Most voters, who say that their logs have not grown | Safe, but it needs the nodes that elect a leader seconds later. |

## The name

A milestone's name was the last seven digits of its age, so a stamp of a lost history passed for a good one once in 160,000.
It now has 63 random bits and a field of its own. Only the ledger asks the cluster version, when it draws a name. A short name
is written in the old form everywhere, and a long one in the new, so no other writer needs to know the version.

The leap is gone because names make it needless: a stamp with an unknown name is worth only the age at which the milestones
began. A ledger that had no milestones yet used to take any date at its word, and now takes none for more than its own age.

## A second stamp

We built a cure for `TestAFreshWriteOutlivesARecoveryThatLosesItsStamp` that changes no format. A holder remembers the stamp that its node had before the write's,
and delivers with that if the ledger refuses the first. The test passed in 13 of 20 runs, and we did not trace the others. It failed in one run in which the holders restarted,
as they do in a restore of all members. So it was not kept. A full cure must store and send both stamps.

That is now built (`queue/earlier.go`). One earlier stamp would outlive only a step back of one milestone, so the ledger gives out up to ten, 1, 2, 4, 8, 16, 24 and more milestones back. A write stores them in its content,
which holders copy unread. If the ledger refuses its stamp, the holder tries each in turn, so neither the request's format nor the ledger's rule has changed.
It costs up to about 200 bytes for each queued write, and ten more refusals for one that has really expired. It begins with cluster version 5.
A gateway whose clocks were stopped can still take a write with a stamp that only seems fresh; nothing on that machine shows it.

## What it costs

- After a restore of all members, or a recovery, that goes back beyond all of a write's stamps, waiting writes expire if the ledger has ever
  forgotten a key. Clocks used to save most of them. They are listed, and the owner can run them.
- A write that the previous release accepted after more than eight hours without the catalog has an old date. A new holder
  lists it as expired, where an old one would have asked the clocks.
- After a blackout of all nodes, none queues until the service has a leader again. In `TestStormsWithQueuedWrites` with
  `-seed 1817808132 -faults 12`, a trace showed refusals for want of a stamp only in the 12 s after the blackout. With that seed
  and the next, 33% and 22% of queued writes were refused, where eb61d048 refused 21% and 11%. Each figure is one run on a busy
  machine, and a second run of the first seed gave 22%.
- The product has about 200 more lines, where a loss of 300 was expected. Keeping stamps fresh, `queue --run` and the two forms
  of a name take more than the clocks did.
- Tests with keys of a few seconds wait about 25 s longer for a key to be forgotten, since a stamp lasts for at least 20 s.
