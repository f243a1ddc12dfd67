# Gateways confirm the primary

The rule, and why it is linearizable, are in the comment of `internal/endorse`. Whom a gateway asks is in `internal/readindex/poll.go`.

## The problem

Since [leases went](bugs/a-lease-outlasted-a-stopped-clock.md), the primary asked its quorum after each linearizable read had reached it.
The two trips were in series, so `BenchmarkReads` showed a median of 35.5 ms beyond the network's from every site: Tokyo to Seoul and back, and 5 ms.
The primary's container did the same for `session` and `eventual` reads, which is all reads of a service without readers.

## The options

| Option | Why, or why not |
|---|---|
| A lease on one clock | It is what failed. |
| The primary asks before it reads | It hides only the app's time. The trips stay in series. |
| **The gateway asks the voters, beside the read** | Chosen. The trips overlap, and no clock is involved. In a model of the reference day, the mean falls from 0.60 to 0.51 times a single site's. |
| Place the spare voter for reads | About 1 ms more in the same model, which is not worth a term in the planner. |
| A lease on two machines' clocks | Only a clock can help the primary's own site, which still pays a trip to the next voter. [Built later](two-clock-lease.md), and off by default. |

## What each change gains

`BenchmarkReads` with `-state-mib 64 -length 8s`, on an otherwise idle virtual machine of 32 cores, old and new in turn.
"Beyond" is the wait beyond the longer of the trips to the primary and to the nearest other voter. The targets are 2 ms and 8 ms.

| Live readers, `linearizable`, 6,000 requests/s | Median beyond, ms | p99 beyond, ms | Cores of the primary's node |
|---|---|---|---|
| The primary confirms (28b4204a). A third run timed out while it built its seed. | 35.39, 35.65 | 40.5, 40.9 | 3.25, 3.15 |
| The gateway confirms (678c634c) | 3.29, 2.42, 2.86 | 9.4, 6.6, 8.4 | 3.15, 3.06, 3.15 |
| The same, on a second machine | 2.50, 2.34, 2.67 | 7.3, 6.6, 7.5 | 3.05, 2.89, 3.11 |
| There, with read indexes 0.25 ms apart in place of 2 ms (678c634c with 649532d4's change) | **1.93, 1.80, 2.42** | **6.1, 5.8, 9.4** | 3.17, 2.95, 3.19 |

In the runs that gave 3.29, 2.86 and the last row's 2.42, the machine's processors waited 18 to 38 s for their host.
The gap between read indexes showed as 1.4 ms by which sites with a copy were slower than sites without. It was there to spare the primary a quorum's trip for each question, which is gone.
Of what is left, the app takes 0.6 ms, the client's connection 0.4 and forwarding 0.5.

Against the main job's floor, which is the trip to the primary alone, Tokyo's reads went only from 34.7 to 31.3 ms. So the p99 over all reads is still 32.5 ms.

Weak reads were measured apart, with no readers, at `session`, at 600 requests/s of which 2% were writes. No gateway asks a voter there.

| A read's excess at the primary's site, ms | Median | p90 |
|---|---|---|
| The primary confirms | 36.2, 36.2 | 58.0, 59.5 |
| It does not | 3.3, 3.1, 3.5 | 28.9, 28.5, 30.5 |

The p90 is reads that overlapped a write, and wait for its commit (I2). Under steady writes that is every read, and only readers help.

## Decisions

- **An unconfirmed answer is an error.** The prototype marked it with a header, so a caller that forgot to look would have shown it. Now it is `exchange.Unconfirmed` in memory and has its own kind on the wire, and only `Settle` gives the answer up.
- **One spare voter is asked,** since a silent one would cost 100 ms and a second trip. Its question waits 5 ms for company. A gateway that is itself the one voter needed asks nobody.
- **A question waits for half of its slack,** and one question to a node covers all services. On a fake clock, 10,000 reads a second of 2,048 services sent a voter with 80 ms of slack at most 26 questions a second. A voter with no slack can still get 2,000 a second from each gateway that is that busy.
- **A gateway that has seen no claim asks all members.** The prototype learned the voters from an earlier answer, so the first read of an idle service gained nothing.
- **The primary confirms** if too few voters answer the gateway, if its claim says that it would be sooner, for 500 ms after a rejected claim, and for streams.

## What the design had missed

Two things leaned on "without readers, every read is confirmed". Both were found by searching for uses of `ReadersNone`, and no test had failed.

- **Streams marked a session only if the service had readers.** A client could have seen a message from the new primary, and then an older state from the deposed one. Now every stream marks its session.
- **A deploy that tightens a level waited to be heard only if the service had readers.** A paused primary and its gateway could have woken, and served a weak read by the old spec. `Spec.AnswersAlone` now holds for any weak read. The price is exit 4 from such a deploy while a node is away.

## Members that crash, and an operator's word

The argument needs only that a voter which has let a vote leave never again speaks in the earlier term under that ID. A member that resumes by its memo has the disk on which it synced that vote.
One that `node vouch` brings back has it if the word is true. Either endorses only after the leader's own message has reached it, which is when it would also answer the leader's ask.
So a gateway is as safe as the primary's own confirmation, and no safer: a false word can mislead both.

## Tests

`TestAGatewayConfirmsNoStaleRead` asks every node for its claim and its endorsement at random times, across all partitions. 2,000 seeds confirmed 3.5 million reads, 265,000 of them amid a change of
configuration. They met 17,726 claims of deposed leaders, 1,337 members that resumed by their memos and 98 that were vouched for. None was stale.

`go test ./test/sim -run EachClause -clauses` removes eight clauses in turn, and a script fails for each.

| Clause | What its script shows without it |
|---|---|
| The term | A stale read. |
| An inferred commit is not applied | A stale read. |
| The quorum's size, no learners | A quorum that is not one of the voters. |
| The first commit, pending configurations, the ID, the history | That a claim is accepted which the rule forbids. |

No schedule is known in which the loss of the pending or the ID clause alone gives a stale read: voters change one at a time, so neighbouring quorums meet. They stay because the primary's own confirmation has them, and they cost nothing.

**One clause was dropped.** The prototype's endorsement also carried the log that its voter had offered in a pre-vote, because a candidate could apply a commit that it had only inferred. That is now fixed at its root, and the script for it passes without the clause.

**A wrong guess.** `TestAPausedLeaseholderNamesNoStaleVersionToACopy` was made to wait until its gateway confirms read indexes. A gateway that checked nothing then failed it in one run of three.
The stranded gateway could still hear the catalog name the new primary. Cut off from that too, it failed six of six.
