# Liveness and connections between nodes

All figures are from one shared 32-core virtual machine, on loopback, with other work running (load average 3 to 45).
The same benchmark varied threefold with that load, so each comparison below alternates the two builds.

## What "alive" means

A failover cannot start before the failure is noticed, and a partition or a power loss closes no socket. A node that
hears a peer but is not heard by it is no use to it either.

Each node pings each peer every 100 ms on a connection that it dialled itself, and the peer is alive while pongs come
back. A pong proves both directions and gives the round trip, with no state at the answering end. Sending one-way
heartbeats that echo the last one heard would halve the packets; it was considered and not built, because liveness would
then depend on the peer's list of nodes being current.

- The timeout runs from the last pong, not from its ping, so distance alone never trips it
  (`TestRoundTripLongerThanTheTimeoutIsNotDown`, at 900 ms).
- It counts ticks rather than time. A ticker drops the ticks that nobody was there for, so a paused or starved
  process does not blame its peers (`TestOwnPauseIsNotHeldAgainstPeers`).
- Down ends the session: every connection to that peer is closed, and so are those from it if it fell silent. A reset
  ends it at once. No session outlives a process, so a restart is always down and then up.
- An attempt to connect that began in a partition waits for TCP's retries, seconds apart. A new one starts every
  200 ms and the first to finish wins.

`go test ./internal/peer -run - -bench PartitionAndHeal -benchtime 5x`, until both ends agree. The test relay accepts
TCP at once, so add one round trip to "up" for a real network.

| Round trip | Cut to down | Heal to up |
|---|---|---|
| 10 ms | 669 ms | 91 ms |
| 220 ms | 642 ms | 487 ms |

## How short a timeout

All of the timeout is added to a failover, so both sides were measured, on machines 10 to 240 ms apart with real TCP.

**Silences.** `--log-level debug` logs each. One node of six lost 2% of what it sent, with 50 ms of jitter, and two other machines ran the soak. In six minutes:

| Silences longer than | 300 ms | 400 ms | 500 ms | 600 ms |
|---|---|---|---|---|
| To and from the lossy node: pongs alone | 444 | 426 | 33 | 5 |
| the same, counting the peer's own pings | 39 | 16 | 1 | 1 |
| Between the others, while a copy overshot its link: pongs alone | 62 | 59 | 9 | 3 |
| the same, counting pings | 25 | 16 | 4 | 0 |

A lost heartbeat silences its connection for a round trip and two beats, which across an ocean is 430 ms, and a second loss
passes any timeout worth having. The first design would have taken a live peer for dead eight times. In the second (991875c) a ping says
whether its sender is getting pongs, which proves as much as a pong does, on another connection. That left one. Two silent links are
needed for a false *failover*, and there was none.

The same run found [a bug](bugs.md#peer-one-lost-keepalive-probe-took-a-peer-down) that had nothing to do with the timeout.

**The gap.** `BenchmarkMove -cluster …` at 6,000 requests/s, with the standby 225 ms from the lost primary, which was frozen and so closed nothing:

| `--peer-timeout` | Writes resume in Europe and Asia | Live peers taken for dead, with no loss added |
|---|---|---|
| 600 ms (8 GiB) | 1.66 and 1.78 s | 1 in the 15 minutes of three other runs, during a copy |
| 300 ms (2 GiB) | 1.33 and 1.44 s | 2 in 80 s, one of which broke the copy |

So 600 ms stays. Of the 1.7 s, about 0.7 go on noticing, 0.25 on the election, 0.3 on starting the app cold, and the rest on
the first commit and the answer, which cross the ocean. The next things to try are heartbeats over UDP, where a loss costs one beat
and not a round trip, and a lease that is as short as the quorum is near, since 500 ms is otherwise the floor for `linearizable`.

## Suspecting a peer before it is down

One timeout served two ends: starting an election, where haste pays, and ending every call and copy in flight, where it does harm. They are now apart. A
peer is **suspected** at half the timeout. That ends nothing, but a follower of a service in use takes its leader for lost, and a gateway
looks for the next. Two things keep this from causing false failovers.

- **Only a steady link suspects.** One silence of over 200 ms, whichever end caused it, gives that link the whole timeout for the next 10 minutes.
- **An election takes a quorum**, so two links must have fallen silent together.

In virtual time, at `linearizable`, with the reference round trips (`go test ./test/inprocess -run AFailover -v`, three runs each):

| | Without suspicion | With it |
|---|---|---|
| The standby is near: elected after | 700–769 ms | 536–542 ms |
| Writes stop, on its continent and on the other | 0.78–0.94 s, 0.94–1.10 s | 0.69–0.73 s, 0.70–0.72 s |
| The standby is across the ocean: elected after | 951–1,010 ms | 722–803 ms |
| The longest write | 1.54–1.64 s | 1.32–1.43 s |

The price is paid by a primary whose first stall in 10 minutes is a long one. Failovers in eight such stalls:

| Length of the stall | 250 ms | 350 ms | 450 ms | 550 ms | 650 ms | 700 ms |
|---|---|---|---|---|---|---|
| With suspicion | 0 | 0 | 2 | 8 | 8 | |
| Without, as after a recent silence | | | | 0 | 6 | 8 |

There the lease holds the election back until about 450 ms. A service that needs no lease should gain some 100 ms more, and fail over at
stalls that much shorter; that was not measured. A shorter lease was not built, because it would give up that margin. Nor was ending the calls to a suspected primary, which
still wait for the whole timeout: the new primary is seldom ready sooner.

On twelve virtual machines, over six minutes with two copies of 8 GiB and three handovers, a peer was suspected five times. All five were between
Tokyo and the source of a copy, and none caused an election. The other links had ten silences, of 200 to 336 ms. But that copy lost so many heartbeats that its
source was taken for down, and it had to go on from another. So a beat is now excused while a stream from the peer is arriving, for at most 2.4 s.

**After the election**, the new leader chose its first change of voters before any member had answered, and that held up a better one. It now
waits for its first commit. Across an ocean, its commits are near ones 0.72 s after the election, where they took 1.2 s.

## gRPC, and where it was too dear

gRPC gives flow control, framing and streams. It is handed one finished TLS connection and can never dial another, so it
has nowhere to resend a call, and its reconnection back-off never applies. Windows are fixed at 32 MiB, which also
stops its bandwidth pings. The first version used it in the ordinary way for everything. Two uses were then replaced:

| | Ordinary gRPC | Now | Command |
|---|---|---|---|
| A forwarded request: a stream for each call, or all calls on one | 323 µs, 244 allocations | 178 µs, 127 | `go test ./internal/gateway -run - -bench Forwarded -cpu 4`, medians of 5 |
| Idle CPU for each peer: heartbeats on a stream, or on bare TLS | 2.9 ms/s, 880 B/s | 1.8 ms/s, 680 B/s | `go test ./internal/peer -run - -bench IdleMesh -cpu 4`, medians of 3 |
| Heal to up at 220 ms, same change | 672 ms | 487 ms | above |

The guess was that bare TLS would make heartbeats three times cheaper. It saved 38%; the rest is presumably system calls
and waking threads. At that rate a node with 70 peers would spend an eighth of a core on heartbeats (an estimate), so a
large fleet will want slower beats between nodes that share no group. [It got them](fleet.md#heartbeats).

Sharing a stream has a price: a large reply to a call holds up the small ones behind it. Forwarded bodies over 256 KiB
therefore travel on the bulk connections, and a large answer costs one more round trip to collect.

Calls later left gRPC altogether, for frames on bare TLS: 46 µs and 34 allocations became 42 and 17 (`-bench 'Call$'`,
medians of 3). [readers.md](readers.md) has what that did for a forwarded read.

Messages followed, and only streams still use gRPC ([read-path.md](read-path.md)).

## Messages and streams

- On gRPC, a message cost 38 bytes over its payload when sent alone (TLS, HTTP/2 and gRPC framing, one byte of topic), and
  queued ones share a frame (`-bench MessageRoundTrip`).
- Topics take turns in the queue and `TCP_NOTSENT_LOWAT` keeps the backlog out of the kernel, so that one service
  catching up does not hold up another's commits. The turns are tested; the socket option's effect was not measured.
- One stream carried 103 MB/s through a relay with a 240 ms round trip (`-bench StreamAt240ms`). That shows the gRPC
  window is large enough, not the kernel's: the relay acknowledges TCP locally. Socket buffers are forced to 32 MiB
  where the process may do so, and this has not been measured on a real long link.

## Congestion control

On machines that use BBR, forwarded requests and commits stalled for some 400 ms every 10 s, when it probes the round trip by
keeping only four packets in flight. Connections for messages, calls and heartbeats now ask for CUBIC, Linux's usual choice, and bulk
keeps the machine's own. `BenchmarkMove -cluster … -state-mib 2048`, before the move, one run each:

| p99 of waits, ms | Writes from 225 ms away | Reads from there | Writes beside the primary |
|---|---|---|---|
| BBR | 705 | 622 | 271 |
| CUBIC | 285 | 247 | 61 |

The price is that CUBIC is slow on a long link that loses packets at random. It proved too high: see [Packet loss](packet-loss.md).
