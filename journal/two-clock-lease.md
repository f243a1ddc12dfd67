# A lease on two clocks

The rule is in `internal/endorse/lease.go`, its messages are in `internal/lease`, and [docs/guarantees.md](../docs/guarantees.md#leases) is for operators.

## The problem

Once [gateways confirmed the primary](gateways-confirm.md), a linearizable read at the primary's own site still waited 31 ms for the next voter. That site has 41% of the reference day's reads.
Nothing without a clock can save that trip and still fail over when the site is cut off. But [one clock can stop](bugs/a-lease-outlasted-a-stopped-clock.md), and its machine cannot tell.

## The options

A model tried every interleaving of a primary, a second machine at its site and the voters, with messages that take any time.

| Rule | With one machine's clock stopped |
|---|---|
| The primary's lease alone | Stale. |
| The primary tells the second how long it has left | Stale: that message can be late. |
| The second's lease alone | Stale. |
| **Each asks the voters itself, and a read needs both** | Safe. It is stale if both stop, as two guests of one host may. |

Driftwell cannot see which guests share a host. So the operator declares that, and without a declaration there are no leases.

## Decisions

- **One flag both declares the host and turns leases on.** The name travels in the second machine's reply, so the catalog knows nothing of it, and no stale record can make one host count as two.
- **A promise is an endorsement that lasts.** So the gateway's rule judges it, with its terms, IDs, histories and pending configurations. The old lease had to be dropped at each change of voters.
- **The second machine need not be a member.** A group has at most one voter at a site, and often no other member there.
- **Both checks begin when the read arrives,** and run beside the app. One question to the neighbour is under way at a time, so reads share it with no timer.
- **Gateways go on asking the voters.** That costs what it did before, and a read whose leases fail has lost nothing.
- **A handover needs nothing new.** The old leader has no claim once it has offered its place, and the second machine never answers a read itself.

## What it gains

`BenchmarkReads/live-linearizable` with `-state-mib 32 -length 8s -reads-rate 300`. The whole cluster and its clients had four cores of a busy machine, and `-leases` makes that twelve nodes in place of six.
The targets at the primary's site are 2 ms and 8 ms. **These runs miss the median, and two of three miss the p99.** It has not been measured on a quiet machine, nor has the cost to a failover.

| A read's excess, ms | Median | p99 | The generator's p99 lateness |
|---|---|---|---|
| At the primary's site, without leases | 31.8 | 35.7 | 1.7 |
| With leases | 2.8, 2.5, 2.4 | 9.2, 20.1, 6.1 | 2.2, 2.8, 1.6 |
| At Amsterdam, which gains nothing: without, and with | 2.6; 3.4, 3.2, 3.1 | 7.6; 20.0, 76.7, 9.3 | the same |

## Tests

`TestLeasesConfirmNoStaleRead` stops one of the two clocks again and again, among the simulation's other faults.
1,000 seeds confirmed 900,872 reads, 70,633 of them amid a change of configuration. In 8,175 more, one lease of a deposed leader still held and the other refused. None was stale.

`go test ./test/sim -run OfTheLeasesRule -clauses` removes eleven clauses in turn. For ten a script then shows a stale read. Without the last, that a voter promises only for the leader it follows, a lost leader is never replaced.
`TestAReadSharesNoQuestionThatLeftBeforeItArrived` covers the sharing of questions, which the simulation does not run.

On real processes, `TestALeasedSiteThatIsPausedAndCutOffAnswersNothingStale` pauses the second machine and then both. Their clocks run on, since a process's boot clock cannot be stopped from outside.

**A wrong guess, for [the second time](leases.md#wrong-guess).** With the voters' promise deleted, the scripts passed, because a lost leader took longer to notice than any lease lasts. They now suspect it at once.

## An independent attempt to get a stale read

None was found. Eight rounds of storms with leases had 160 faults and 88,291 reads; `test/soak -leases` runs the like.
Then 24,510 reads went to the primary's two machines during 38 isolations, pauses, handovers and restarts of a voter, and 562 followed a `recover` behind the paused site.
As a control, a lease ten times too long gave 81 stale reads at the first pause. Isolation alone did not show it.
