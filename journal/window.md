# One window at the gateway

[One judge of demand](demand.md) has since replaced its rules for refusing.

**Problem.** A failover at 80% of capacity took 18 s to pass, or never passed. [overload.md](overload.md) had three detectors at the gateway (a member's refusal, the run queue, clients that leave),
each of which could only refuse, and a refused write then slept for up to 10 s. One client's flood had a fifth of another's requests refused.

## What the backlog costs

`make bench-overload BENCHFLAGS='-overload-excess=false -overload-trace'`, Quaystall at `linearizable`, one core for each node, 1,100 requests/s. These are half seconds of the old program:

| Seconds after the loss | Reads answered, of 440 offered | Their wait in a queue; for a commit, ms | Attempts abandoned |
|---|---|---|---|
| 1.5 | 551 | 238; 308 | 348 |
| 3.5 | 376 | 182; 643 | 457 |
| 5 | 180 | 151; 1,119 | 756 |

The whole backlog reaches the new primary at once. The lanes let it through, since the app is quick. It then waits where no lane sees it: a commit takes dozens of turns on the processor, each behind
hundreds of goroutines. Every request becomes late, so the work goes to clients that have left.

**The roofline.** An outage of T at load u leaves uT of work, which takes uT/(1−u) to drain. With T = 1.3 s that is 6.5 s from the fault, in any order and at no cost.
So first come, first served cannot meet 5 s. Only an order in which *new* requests do not wait for the backlog can, and only if the backlog waits where it is cheap.

## The design

`gateway/window` is off until answers are late, or until requests pile up without a primary. Then it allows rate × (a request's own time + 80 ms) in flight, by Little's law.
What is left waits at the gateway. A request that has waited for 250 ms joins the backlog, which may fill only a third of those 80 ms. So it yields to new requests, even to those of other gateways.
A client that sends most of the requests is treated in the same way. Refusals begin when demand has outgrown the best rate that the service has shown.

It replaces `saturation.go`, `desertion.go` and the old throttle. **It is not less code:** about 1,400 lines with `fair/line`, against 480, since the old ones had no queue. It is one pure state machine with one input, and has a model.

## What each part gains by itself

Seconds until the p90 wait is normal, with the command above and `-overload-capacity`. The machine was shared, with a load average of 30 to 60 on 32 cores, so the figures are rough. A dash is over 15 s.

| One core, 1,200 to 1,440 requests/s | Each failover | Attempts refused |
|---|---|---|
| As it was | 11, – | 0; 15,117 |
| The window, with one thread | 7, –, – | 0; 9,773; 16,742 |
| Four threads, without the window | 6, 9, –, – | 0 to 21,086 |
| **Both** | 3, 4, 4, 5, 6 | none |

The first three of the window's runs were of earlier drafts. The last two rows were run in turn.

- **Threads.** With a backlog, the new primary's core was idle for a sixth of the time: its only thread waited for the disk. That sixth is nearly all the spare capacity at 80%.
  `threads.Fit` had skipped machines of one core.
- **Turning the window on during the outage** halves the first burst. It is done only for a service that answers within 150 ms, since a window costs a distant gateway's backlog further round trips.

## On a crowded machine

These ran on four cores in all, clients included, with a load average of 140 to 280 on the machine's 32. The capacity that was measured varied by a factor of two between runs, and the clients were up to a second late at four times that, so **they settle little.** Each is one cluster.

| | Before | With the window |
|---|---|---|
| `linearizable`, two cores: normal after each failover, s | –, with 705 requests unanswered; 3 | 10; 3 |
| The same at a fixed 2,700 requests/s, which two nodes often could not serve | | 2, 11, 12, and three times – (twice with some 3,000 unanswered) |
| `session`, one core: three failovers' median wait, ms | 84; 169; 3,104, at 1,080 requests/s | 207; 156; 197, at 1,660 requests/s |
| Normal within 11 s | none | none |
| A third withheld at half the capacity | Nothing refused, and normal at once | The same |
| `session`, one core: useful work at 1.5, 2 and 4 times | 94, 92, 43% of 1,594 | 113, **76, 62%** of 2,771 |
| p99 of attempts that were not refused, s | 0.7, 0.6, 2.4 | **1.8, 2.4, 2.6** |
| The slow app, on a calmer machine: useful work; a failover | | **89, 84, 85%;** 2 s |

The phases lasted 6 s, and the window's p99 is from the 2 to 4 s that it took to begin refusing. Half of its periods had been passed over as warming, which has since been mended, and not measured again.

## The model

`go test ./internal/gateway/window -v -seeds 4` runs three gateways, a lane and clients that retry, against five kinds of service. An abandoned attempt costs the primary's own gateway a quarter of a request, and a refusal 1/50.

| | Useful work at 1.5×; 4× | Normal after a failover at 80%, s | Others refused beside a flood, once it has lasted 5 s |
|---|---|---|---|
| Short of CPU | 96–100%; **90–92%** | 4–5 | 0 |
| The same, with gateways up to 170 ms away | 95–99%; **86–93%** | 2–5 | 0 |
| One lock, 500 a second | 100%; 99–100% | 3–4 | 0 |
| Calls out, 500 a second | 97–99%; 90–100% | 3–5 | 0 |
| One lock, 50 a second | 95–100%; 98–100% | **3–6, and over 10 with impatient clients** | 0 |

## What failed, and wrong guesses

- **Counting any unexplained time as a queue.** A relay or a thin link adds time that no window shortens. With a constant second of it, the window shrank to its floor, and 20 of 1,000 writes were answered.
  Such time now counts only beside other evidence: a node that is short of CPU, or clients that leave. And a window at its floor takes what it sees for usual.
- **Taking the quickest recent commit for the commit's own time.** After a failover the first commits are already slow, so the baseline was 112 ms where it had been 25, and the window never closed. The baseline is now from calm times.
- **Allowing for all of the inflation while clients are patient.** A larger window inflates more, which justifies a larger window. In the model the processor's queue reached 5 s. The allowance is now 200 ms at most, and none in an overload.
- **Leaving the app's own time out.** The lanes for reads and writes each find that a higher limit gains them throughput, at the other's expense. Refusals used to stop that race, and with the window the lanes see none.
  The slow app's time went from 45 to 500 ms, and 66% of its work was useful at four times its capacity. With that time counted as delay it was 85%.
- **The oldest of the backlog first, always.** With a fixed timeout the oldest is the one about to be left. It is now the newest, while clients are leaving.
- **Finding a flood by what it has in the queue.** Serving in turn levels that, so an office at a fifth of the capacity looked like the flood, and had 1,500 requests refused. The flood is now found by a majority vote on arrivals.
- **Adding the square root of the window** for fairness gave a gateway 170 ms away four times a near one's share. It is now the root of the queue.
- **Jumping a lane's limit down to throughput × idle time** mended no seed that the gentler rule does not, and broke one.
- **Sizing the window by the present rate alone.** Retries of the requests that it kept out caused the delay, and it closed to ten requests with the app a quarter busy. It now assumes 70% of the best recent rate at least.
- **Wrong guess: that the lanes need not know of the window.** They had relied on a long queue, both to raise their limit on a slow host and to leave its floor. An app whose dependency became slower stayed at 32 for good, in one seed of four.
- **Keeping the window on while any answers came.** After an overload, 400 long polls entered a few each second, and reads were refused for 40 s. It is now lifted 5 s after the last sign of a queue.
- **Refusing a backlog because that is cheaper than its abandonment** was not built. By the old figures a refusal costs a third as much, but browsers do not retry.

## What it costs

On a host whose delay no window can shorten, the window first shrinks, and only then gives way. In the model, with lags of up to 410 ms and all clients at one gateway, nothing is refused, but the p99 wait is 3.5 to 4 s against 1 s without it.
With three gateways, or lags of up to 150 ms, it is unchanged. An overload of 1.5 times with patient clients takes 2 to 6 s to be told from a backlog, and the excess waits for that long before it is refused.

## A write that hangs

It used to restart the app, so addresses were barred, and 110 lines guessed who was to blame. Now it gets `no-answer`, like a write whose connection the app drops. Four cases still restart the app (`replica/primary/hang.go`).

- **Wrong guess: that `health` is enough.** An app whose writes all wait for one lock passes most health checks. So two writes that time out, with none succeeding meanwhile, count as a jam.
- **Limiting one address to a restart in five minutes** broke the `hanging-app` scenario, whose clients share one. The limit now applies only while another address is using the service.
- Readers may not be shown a write that the app still holds. So after five more minutes it is the app that goes.

## What stands in the way

- **Refusals cost CPU.** At four times capacity they take a tenth of a processor that the app shares with its gateway, before TLS.
- **The site's other machine is not used.** Failing the health check would send it only this gateway's clients, whose requests would come back over the mesh. It takes a copy there, or the primary itself.
- **A lane's limit is forgotten at a move.** It could be kept in the volume, but a limit that was learned on a starved host would then slow the successor just when it has a backlog.
- **A service of 50 requests a second** has too few in flight for the window, and its lane lets 32 into the app, where they wait for 640 ms.
- **Limping is still a mechanism of its own.**
