# The handover

The target is that writes stop for at most 0.5 s when the primary crosses a link with a 200 ms round trip. That allows
two and a half round trips, the app's start included.

## Counting trips

Times are worked out, not measured, for a client beside the old primary, from its last answer there to its first from
the new one. The app is taken to start in 70 ms.

| | Offer | Votes | Term's first entry | App | First commit | Answer | Stop |
|---|---|---|---|---|---|---|---|
| At first: the target joins the old quorum as a fourth voter | 100 | 200 | 200 | 70 | 200 | 100 | 870 ms |
| Three voters, so that the old leader's vote, sent with the offer, is enough | 100 | 0 | 200 | 70 | 200 | 100 | 670 ms |
| The transferee starts without waiting for its first entry | 100 | 0 | 0 | 70 | 200 | 100 | 470 ms |
| The quorum has moved beforehand, to a witness 30 ms from the transferee | 100 | 0 | 0 | 70 | 30 | 100 | 300 ms |

- **The quorum goes first.** The mover asks the transferee for its round trips, and gives the votes to the members that the
  transferee would choose. The old primary's last commits then cross the ocean, but they are pipelined: answers pause for one
  round trip and then flow again. No vote moves until all the new voters have caught up, which keeps that spell to two
  round trips.
- **The transferee need not commit before it starts.** A new leader waits for its first entry only to learn which earlier ones
  are committed. An offer is made only when all are, and says so, and that term can have no more (I6, I10). Nothing
  leaves the transferee before its own commit or lease (I2, I9). The simulation's check of I6 was restated for this: the state
  must have reached the term, or the term's first entry must come next.
- **The last cut is the last.** Reads and background writes make cuts too, and the offer waits for an empty pipeline. So
  a drain now holds all cuts after its own, and returns when that is proposed.
- **Held requests follow the offer.** The old primary names its transferee at once, a round trip before it hears of the
  election. A request can overtake the offer, so the gateway says who sent it on, and the transferee holds it rather than send
  it back.

Starting the app before the handover was ruled out: it may cache what it reads, and the files are still changing.

## What the first benchmark showed

At 1 GiB the stop was 212 to 542 ms, and 822 ms with no site beside the target. Worse, the new primary then kept only
just ahead of the load, and writes waited over a second for five seconds. Timing each phase of its cuts, at 1,200
writes/s on an 8-core machine, found three causes.

- **107 of the app's 177 ms went on switching on the tracepoint for locks.** A node with a copy of a service with live
  readers now keeps it on, and the step takes 1.4 ms.
- **The mount's cache starts empty**, and each write missed it about five times. Every copy knows which blocks changed
  lately, from comparing two of its trees, so the flusher now asks the kernel to read those ahead. At 2 GiB, misses fell
  from 2,100 in the second half-second, and 400 after five seconds, to 89 and under 20. At 8 GiB, 53,000 extents took
  1.8 s. A primary that was only just deployed has no such history, and still starts cold.
- **A backlog made every cut unquiet.** 32 cold writes take longer than the 20 ms that a cut waits, so live readers saw
  nothing new and their reads came to the primary as well. A cut now waits up to 80 ms while writes keep finishing.

**Tried and dropped:** starting writeback while the cut waits for its writes. The flush fell from about 150 to 40 ms in
each half-second, but the app slowed by as much, and a backlog drained at about 2,100 writes/s against 2,200 without.

## Where that left it

One run each, all at 6,000 requests/s with live readers, over 1 Gbit/s and 200 ms. `make bench-move` had not been
run to its end at 8 GiB: the one try ran into a time limit, having spent four minutes on its seed. The 8 GiB column is
the same move by hand on four 8-core machines, with all clients in Asia and no power loss. The others are
`make bench-move BENCHFLAGS='-state-mib 1024 -length 12s …'` on 32 cores, where the generator sent 3 to 7 ms late at
p99, so their waits are rough. The checker passed in all three.

| | Target | 8 GiB, `session`, separate machines | 1 GiB, `-move-level linearizable` | 1 GiB, `-move-alone` |
|---|---|---|---|---|
| Copy, against the link's time | 1.3× | **1.35×** (94 s) | **1.46×** | **1.45×** |
| Write p99, worse during the copy | 10 ms | see below | **53 ms** | −2 ms |
| Requests failed or in doubt in the move | 0 | 0 | 0 | 0 |
| Writes stop, for clients near the new primary | 500 ms | 383 ms | 425 ms | 407 ms |
| The same, near the old one | 500 ms | | **721 ms** | **726 ms** |
| Longest write after the handover | | 2.3 s | 1.9 s | 1.3 s |
| Writes resume after power loss | 2 s | | 1.8 s | 1.1 s |
| Backlog gone | 5 s | | **6.5 s** | 4.2 s |
| Writes left in doubt by the power loss | | | 1 | 16 |
| Requests due from then on that got no answer | | | 1 | 2 |

With `-move-alone` the witness is beside the standby. In the other run it is beside the lost primary, and an ocean from
the standby. The last row's requests were probably in doubt too, having been sent while the power was being cut; that
was not checked.

- **What limits it now is the primary's spare capacity, not round trips.** It clears a backlog at only some 1,500
  writes/s against a load of 1,200, so a stop of 0.4 s is followed by seconds of waits over a second. Far clients'
  writes probably stop for longer because they join that queue behind the near ones', but that was not traced.
- On the separate machines the copy ran at a steady 94 MiB/s, four fifths of the link. Whether the pacer or the network
  held it there is not known. At 1 GiB, about 2 s of the 4 s over are the pacer's start (an estimate).
- There, write p99 over 5 s was either 230 to 250 ms or 430 to 600 ms, with or without the copy, and once 900 ms during
  it. Stalls that come every 10 s look like BBR's probes of the round trip, which those machines used. Not tested.

## The quorum changes sides with the offer

Moving the quorum first had a price that the table of trips hides: for two round trips every commit crossed the ocean, and the
offer then waited for one more. In a p99 those requests count like the ones that stop. Three ways round it were weighed.

| | |
|---|---|
| The last entry of a term names a wholly new set of voters | The least that physics allows. Not built: two sets that do not overlap can each elect a leader in one term, and every rule for crashed members (I8) assumes that they overlap. |
| Hand over with four voters, and let the transferee drop one | Worked out at 340 ms to the first answer, since that change needs a vote from across the ocean. Not built. |
| **Keep the last swap for the handover** | Built, in bab6fc9. |

The old primary drains, and commits its last cut and the new witness's vote with its neighbour. It then proposes to take that
neighbour's vote away. The neighbour and it have that entry within 10 ms, and the transferee's copy is all that it lacks, so the offer
says "this is committed once it is on your disk". The transferee counts itself, stands, and counts the offer as a vote. From the drain to
the transferee's election takes 131 to 140 ms across 200, where it took 408 ms after 415 ms of slow commits (the events of `BenchmarkMove`;
the old figures are from an overloaded machine, but are nearly all round trips). At 256 MiB writes then stopped for 321 ms beside
the new primary and 339 ms beside the old.

**Not built, after counting.** Telling gateways in advance would save at most 105 ms, for the writes of 100 ms: those that bounce off
the old primary mostly reach the transferee before its app is up. Creating the container beforehand would save some 30 ms.

## A cold primary, and a backlog that never cleared

On 8-core machines at 8 GiB the new primary never recovered: 7 cuts a second, none quiet for 9 s, and 105,150 requests failed.
The gate took any write older than 20 ms for a slow one, and let in 32 more. An app that does fewer than 1,600 writes/s
therefore soon had 1,024 running, and no cut could wait for them all. With no quiet cut, live readers stood still, so all 4,800
reads a second fell on the primary as well, which made it slower yet. A faster machine hid this entirely.

The gate now tells writes that queue from writes that are slow (`primary/queueing.go`). In the next run 1 cut of the first 102
was unquiet. Insisting on a quiet cut by the clock was considered first, and dropped on paper: it shuts the gate for the length of
the longest write, again and again, in an app whose writes call out and are slow in parallel.

Warming was the other half. Writes a second in the new primary's first two seconds, from its metrics, on those machines:

| | |
|---|---|
| The kernel is advised to read all hot blocks, 64 at a time | 270. The app's own misses, and every flush, queued behind the advice. |
| Pages are handed to the kernel while the app first opens the file, and the rest is read one block at a time | 650, on a machine that was by then out of CPU, and got no further later |

Handing over pages moved 35,000 extents in 150 ms. But that is 150 ms of the stop, which came to 546 and 581 ms at 8 GiB, so it
is now cut off at 50 ms. A mount that is warmed *before* the stop would cost nothing there, and is the next thing to try. It is
hard because with a writeback cache the kernel keeps a file's size and times to itself, and the files change until the last cut.

A planned handover also waits for the transferee's delta index now, which puts it off by 18 s after a copy of 8 GiB.

## Where it stood with a cold mount

8 GiB at 6,000 requests/s, `session`, at 9a3e1e1. One run each, and the checker passed in both. The first is `make bench-move` on 18 quiet
cores, **with its disks in memory** (`TMPDIR` on a tmpfs), since the machine had no room for them. The second is the same benchmark with `-cluster`,
on five 8-core virtual machines with real TCP, 225 to 240 ms across the ocean, and a frozen process in place of the power loss.

| | Target | One machine | Separate machines |
|---|---|---|---|
| Copy, against the link's time | 1.3× | 1.08× (75 s) | 1.20× (83 s) |
| The worst of four p99s, worse during the copy | 10 ms | 6.0 ms | 6.3 ms |
| Requests failed or in doubt in the move | 0 | 0 | 0 |
| Writes stop, beside the new primary and beside the old | 500 ms | 194 and 473 ms | **636 and 872 ms** |
| Longest write after the handover | | 0.63 s | 4.4 s |
| Writes resume after the power loss | 2 s | 1.3 s | 1.8 s |
| Backlog gone | 5 s | 2.4 s | **8.5 s** |
| The generator's lateness, p99 | 2 ms | 1.4 ms | 0.2 ms |

- These runs excused writes that were due just after the power loss and ended in doubt, or had no key and were lost with their gateway. The
  benchmark counts them as unanswered again, and [misses that row](fixes-cost.md#a-move-and-a-power-loss).
- The 194 ms flatters: the app itself stood still for about 400, and a retry that the ledger answers counts as an answer.
- The margins are thin. The run before on one machine, with 150 ms of filling and a generator 2.6 ms late, had stops of 546 and 581 ms and a p99 30 ms worse.
- **The separate machines were out of CPU.** The new primary's 8 cores also ran the only reader for 4,300 reads a second, with 16 to 22 threads
  waiting, so it barely kept up with the load, let alone a backlog. The run before there cleared the backlog in 4.2 s, and one at 2 GiB in 2.8 s, with stops of
  237 and 584 ms. The next things to try are a higher CPU weight for the primary's container than for readers, and a mount warmed before the stop.

`make moves` passed at c01458c and again at e40acc8: all 90 faults, and 100 handovers in a row.

## Counting in virtual time

With a warm standby, writes still stopped for 561 ms in Asia and 802 ms in Europe. `test/inprocess` runs the real hosts and gateways on a
fake clock, so it shows round trips and nothing else (`go test ./test/inprocess -run AMoveAcross -v -alone -story`, 4 to 8 runs a row). The ocean is
225 ms, and the app starts in up to 50.

| | Stop in Seoul | Stop in Amsterdam | Longest write |
|---|---|---|---|
| At first | 491–617 ms | 710–713 ms | 737 ms |
| The handover waits for the catalog | 110–151 ms | 302–352 ms | 562 ms |
| Held writes stay out of the old primary | 80–116 ms | 293–333 ms | 347 ms |

- **The swap was being dropped.** Since [former members](former-members.md), no vote is taken away unless f+1 voters remain that the catalog
  lists. The handover came a moment after the transferee's promotion, which the catalog had yet to record. So the new primary led four voters,
  and its first commits crossed the ocean. The mover now waits for the record, and for the incoming voter's log to reach the floor, while writes flow.
- **The drain ended too soon.** It was undone as the term ended, just before the primary was stopped, so held writes ran there. Their
  outcome was then unknown, and their gateways asked the old primary again.
- **Wrong guess:** that gateways should be told beforehand. What is left in Europe is one crossing each way, the app's start and a near commit.
  A request that bounces off the old primary arrives with the offer, so it could not have run sooner.

**The index.** A handover to a fresh copy of 8 GiB waited 18 s while the delta index read it all again. The index is now fed the blocks as they arrive,
also across a change of source. A copy that reuses an older one's blocks still has that wait.

**CPU.** Under cgroup v1, all of a node's containers together had the weight of one of its threads. They now have that of four, which is about
what v2 gives them, and a primary has four times a reader's. The gain was not measured apart from other changes. There are no weights for the disk:
an app's I/O is done by the node's own process, which also does the copies and scrubs, so those are paced instead. A lower priority for them [gained nothing](repair.md#priority-on-the-disk).

## Where it stands

`BenchmarkMove -cluster … -move-returns 1` at 8 GiB and 6,000 requests/s, `session`, with impatient clients, on twelve 8-core virtual machines. A frozen process
stands for the power loss. **One run each**, and the second also has other changes to the write path, so it credits no single one.

| | Target | With the warm standby | After the section above, and [suspicion](liveness.md#suspecting-a-peer-before-it-is-down) |
|---|---|---|---|
| From the copy's end to the handover | 10 s | 19.5 s | 3.7 s |
| Write p99, worse during the copy | 10 ms | 11.1 ms | −0.5 ms |
| Writes stop in Asia and in Europe, worst of three handovers | 500 ms | 561 and 802 ms | 374 and 398 ms |
| The longest write then | | 1.5 s | 1.2 s |
| Requests failed or in doubt in the moves | 0 | 1,841 | 0 |
| p99 excess of `session` reads, in the worst 200 ms of a handover | 50 ms | 752 ms | **615 ms** |
| Writes resume after the power loss | 1.5 s | 1.39 s | 1.18 s |
| Backlog gone in Europe and in Asia | 4 s | 5.4 and 11.9 s | 2.4 and **9.8 s** |
| Requests due after the power loss with no answer | 0 | 8 | **34** |

The two counts of failed requests cannot be compared: the first included attempts that an impatient client abandoned and then retried with success.
Nothing was changed for the p99 during a copy, so that row probably shows the noise. Asia's writes were normal 2.4 s after the power loss. It is its
reads that stayed slow, once they all had to cross the ocean. The unanswered requests were writes without a key, sent to the lost node's own gateway.

`make moves` passed with all of these changes: 90 faults, and 100 handovers in a row.

## Three moves and three power losses

`BenchmarkMove -cluster … -move-rounds 3 -length 21s` at 8 GiB and 6,000 requests/s, `session`, with impatient clients. Tokyo had two 8-core machines, Seoul, Paris and Amsterdam one each,
and New York one of 4 cores. A lost node drops its own packets and is killed, and returns for the next round. Both runs have [the changes to readers](readers.md#what-a-restart-costs),
but only the second has the last of them. **In the second the hosts withheld 4 to 17% of the processors' time, against under 5% in the first.** The checker passed in both.

| | Target | First run | Second run |
|---|---|---|---|
| Writes resume after the power loss, on the slower continent | 1.5 s | 1.00, 1.04, 0.96 s | 1.00, 1.01, 0.98 s |
| Backlog gone, in Asia | 4 s | see below | 3.6, 3.6, 3.6 s |
| Writes stop at the move, on the slower continent | 500 ms | 354, 353, 345 ms | 312, 402, 313 ms |
| Requests failed or in doubt in the move | 0 | 0 | 0 |
| Waits are normal, from the handover | 2 s | see below | **2.3, 2.6, 2.1 s** |
| p99 excess of reads at the other copies, through the move | 50 ms | | **67**, 42, 22 ms |
| The same through the power loss | 50 ms | | 46, 37, **59 ms** |
| The same beside the new primary, through the move | | 789, 159, 233 ms | 929, 785, 696 ms |
| Write p99, worse during the copy | 10 ms | −1.9 ms | **37 ms**, while the withheld time doubled |
| Copy, against the link's time | 1.3× | **1.37×** | **1.43×** |
| Unanswered: writes without a key, sent to the lost node's own gateway | | 13, 10, 9 | 18, 16, 14 |
| Unanswered for any other reason | 0 | 0 | 0 |

- **The measure of a backlog changed between the runs.** It was the last answer that took over 550 ms. On a route of 250 ms an impatient client's retry takes that long at any time,
  so the first run gave 2.9 to 5.4 s for the moves and 7.6 to 10.5 s for the power losses. The second took the end of the last half second whose p99 is that slow, plus that p99. By its timelines,
  the first run's waits were normal 2.0, 1.0 and 1.2 s after the handovers.
- **The second measure is too kind.** It leaves out the backlog's slowest hundredth: one read took 3.9 s, so it was answered after the backlog was "gone" at 3.6 s.
  The benchmark now takes the last answer to any request that was due by the end of that half second, as in the third run.
- **So most of "reads are slow for 10 s after a continent loses its copy" was that measure.** No read took over 3.9 s in the second run, and none was refused. The slowest are probably
  those that waited a second at the lost gateway, and then timed out twice in the backlog.
- **What is slow after a move is the new primary's reader.** It takes 4,300 reads a second on a new mount, and they queue for up to 2 s, with a fifth of the CPU idle. That points to
  misses of its cache, which were not counted. Reusing the old mount [was tried](readers.md#through-a-change-of-primary), and leaves nobody to answer meanwhile.
- The reads at other copies leave out clients that changed continent faster than a packet could. Amsterdam sends about 160 reads a second, so its p99 rests on three to six of them.

### A third run

The same machines and command, at 710029b, with the stricter measure of a backlog. The hosts withheld 1 to 28% of the processors' time, by machine and half minute. The checker passed.

| | Target | Three rounds |
|---|---|---|
| Writes resume after the power loss, on the slower continent | 1.5 s | 0.95, 1.34, 1.40 s |
| Backlog gone, in Europe | 4 s | 3.1, 3.3, 2.7 s |
| The same in Asia, which has lost its only copy | 4 s | **10.6, 4.3, 5.2 s** |
| Writes stop at the move, on the slower continent | 500 ms | 310, 287, 317 ms |
| Requests failed or in doubt in the move | 0 | 0 |
| Half seconds after the handover with a p99 of over 550 ms | none after 2 s | none |
| p99 excess of reads at the other copies, through the move | 50 ms | **120, 73, 83 ms** |
| The same through the power loss | 50 ms | **58, 307, 337 ms** |
| The same beside the new primary, through the move | | 126, 183, 123 ms |
| Write p99, worse during the copy | 10 ms | −11 ms |
| Copy, against the link's time | 1.3× | **1.47×** |
| Unanswered: writes without a key, sent to the lost node's own gateway | | 10, 17, 13 |
| Unanswered for any other reason | 0 | 0 |

- Writes were back to normal 3 s after each power loss. What lasts longer is Asia's reads. All 4,300 a second now cross the ocean, and those of the second in which
  nobody answered were abandoned and sent again. The longest took 4.9 s. The first round's 10.6 s comes from a later slow half second, which was not traced.
- The misses at other copies are all Amsterdam's, whose host withheld up to 28%. Paris met the target in every move.
- The cold reader of the second run did not show: by the timelines, reads beside the new primary had a median excess of at most 29 ms from 0.4 s after the handover.

## A stopping node

A primary that got SIGTERM under heavy load once took 11 s, 8 of them before its handover began, because the node first
waited for its gateway's requests. It now hands over first. That run was not reproduced.
