# Overload: serve what can be served, and refuse the rest

**Problem.** With clients that abandon an attempt after 0.3 to 3 s and retry, a backlog fed itself. The gate let up to 1,024
writes into the app and queued the rest for 10 s, so nearly all work was done for clients that had gone. Cuts stopped being quiet,
readers stood still, and their reads fell on the primary. A handover could not drain the app. `make bench-overload` reproduces it.

[docs/overload.md](../docs/overload.md) says what is done now.

## How many requests enter the app

`primary/admission` has a queueing model of nine kinds of app in virtual time (`go test ./internal/replica/primary/admission -v`).
This is the share of capacity that was answered at twice the capacity, and the p99 wait in ms, with seed 1:

| App | A fixed limit of 32 | Gradient: twice the shortest time over the mean | **Experiments with throughput** |
|---|---|---|---|
| One lock, 0.5 ms | 100%, 272 | 100%, 302 | 100%, 277 |
| One lock, 20 ms | 100%, 954 | 100%, 503 | 100%, 325 |
| An unfair lock | 100%, 500 | 99%, 366 | 99%, 422 |
| A lock, and 2% long polls | 100%, 329 | 100%, 303 | 100%, 394 |
| Eight cores | 100%, 294 | 100%, 296 | 100%, 335 |
| Calls out for 100 ms, 200 at once | **16%** | 100%, 650 | 98%, 389 |
| The same, for uneven times | **16%** | **1%** | 99%, 350 |
| Calls out, but rejects 5% at once | **32%** | **2%** | 99%, 562 |

The gradient limiter is in "admission: try a gradient limiter, for comparison", and the next commit removes it. It takes the shortest
time for the app's own, which one cheap request disproves. Only a change of the limit shows whether requests queue or run side by side.

Wrong guesses on the way:

- **Comparing latencies between rounds.** The first requests of a round to finish are the quick ones, so the limit drifted upwards, to 1,024
  behind an unfair lock. Counting answers over the time for which the app was busy has no such bias.
- **Experimenting in every round.** A quarter of the time was spent below the best limit, and a backlog at 80% was refused. It now rests.

## A backlog or an overload

CoDel refuses whenever a queue has stood for an interval. With that rule in place of ours, the model's 18 two-second stalls at 80%
load had 26,959 requests refused, against none. So the controller adds up how much the queue *grows* while the app works. A stall or a
burst is one measurement, however large. Newest-first was not built: retries of reads look new, so it would only move the backlog into the clients.

## The gateways

The first version refused all that had waited 100 ms, and took one from a gateway's window for each. On a busy core every hiccup then
emptied the queue and shut the windows, and distant gateways grew back more slowly: they got a sixth of the primary's own gateway's share. Now
newcomers are refused in proportion to the wait, and a gateway that refuses more grows faster. All three then got the same share.
No message was added to the protocol, since the refusals themselves say how much the primary takes.

A gateway's own refusals were at first held for 50 to 150 ms each. When the node was short of CPU, clients abandoned those too, and each new
connection cost more than a refusal. They now leave together every 100 ms, which still slows a client that retries at once.

## Quiet cuts

Readers see only cuts at which no write was running, and there were three ways to have none.

- **Slow writes that overlap.** The gate now stays shut until they have finished, for a tenth of the time at most. Showing unquiet cuts was
  rejected on paper: an app may rely on a mutex of its own to hide a half-done write.
- **No spare CPU.** A cut waited 20 ms for a write, when one turn of the scheduler took longer. Quaystall on one core made 6 cuts a second, of which 5 were
  unquiet, and answered 14% of its capacity at twice the load. With the waits scaled by the time that a seal takes, all were quiet, and it answered about 55%.
- **Reads that had come to the primary** slowed its writes past the 20 ms, which kept them coming. The app that opens SQLite for each request was
  stuck so at 1,039 requests/s. A service with readers now waits for writes of up to 60 ms, and it made 1,490.

Those are single runs on a shared machine.

## Where it stands

RESULTS

## The commit pipeline

The simulation used to run a copy of the primary's protocol. `primary/pipeline` is now a state machine that both use, with one lock around it in
production. That also removed a race by construction: a write's result and its leaving the gate are one step. It did not make the code shorter.
The package had 1,937 lines, and with `pipeline` and `admission` it has about 2,500.
