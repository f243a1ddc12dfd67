# A record of what clients met

**The problem.** Nothing said why somebody else's request had been slow. `Server-Timing` reaches only that client, metrics have no single requests, and the dashboard
kept two seconds of waits, so a stall of 19 s had left no trace by the time that anybody looked.

## What is kept

| Question | Options | Choice |
|---|---|---|
| Where | Replicated in the service's log; at each gateway | At the gateway. The record matters most when the group cannot commit. A node that is down is named as missing. |
| What is slow | A fixed wait; a quantile; a multiple of the usual | No fixed wait suits both a near read of 2 ms and a far write of 250. Four times the running median, between 100 ms and 1 s, for reads and writes apart. |
| The route | The spec's pattern; the whole path; the path's plain words | `init` writes `GET /`, which says nothing, and paths hold tokens. So a segment is kept only if it reads as a name. A secret of short lower-case words passes, unless a word such as `reset` comes before it. |
| The cause | The error's text; codes | Texts quote keys and hosts, so only the node and code of the last failed attempt are kept. |
| Files | One series for the node; one for each service | For each service, so that a deletion erases them, a search reads only its own, and a flood displaces its own tenant's first. Counts have a series apart from entries. |
| A flood | Keep all; thin out | 4,000 at once and then 200 a second, of failed and of slow apart. The next entry says how many were left out, and the counts have them all. |

A rotating-log library would have kept a file and a goroutine for each of thousands of services, and has no bound that they share.

## What it costs

`go test ./internal/control/requestlog -run '^$' -bench .`, on a busy machine:

| | |
|---|---|
| A request that gets no entry | 0.2 µs, and no allocation |
| One that does, with its route, JSON and share of the write | 13 µs |

The primary's node takes about 550 µs for each request at the main job's peak, so the first is 0.04% of it. At the most that one service may record, 400 a second, the second is 0.5% of one core.
Both are calculated from these figures. A difference that small cannot be seen in a benchmark of the whole node.

## What it leaves out

gRPC calls and TCP connections. A stream is recorded up to its head. The record is not synced, so a crash loses up to 5 s of entries and a minute of counts.
A mark comes from an event, so the handover of a node that is now down shows as a failover.
