# TCP ports and private services

PostgreSQL and Redis deployed as "ready", and nothing could call them. A trial had tunnelled both through WebSockets, with a bridge
at each end, and lost no row in a power loss. So the rule was known: hold the app's bytes as [a stream's](streams.md) are held.
What remained was how bytes travel, who may connect, and what a call between services means. [Holding syncs](hold-sync.md) has the other hold.

All figures are from development clusters on four cores of a machine with a load average of 30 to 50. The quorum was 10 ms away, and disks were in
memory, since with the shared disk one setting gave anything from 18 to 64 writes a second. Each run took 3 s, with a small client that is not in the tree.

## One trunk between two nodes

| Option | |
|---|---|
| A gRPC stream for each connection, as WebSockets have | Not built. Every message would pass several more goroutines, which is why calls left gRPC earlier. |
| A TLS connection for each | Not built. Two more round trips to open, and 200 replies that one commit releases would be 200 writes. |
| A library such as yamux | Not built. `stream.Link` already had credits, half-close and a window that grows, and lacked only a number before each record. |
| **Links on one bare TLS connection** | A record that finds it idle is written by its own goroutine, and the rest share a write. |

The same trunk runs inside one call to the admin API for `driftwell proxy`. A call for each connection was the first plan, but a token
may have only 16 calls with a body, and a pool has more. One proxy carried 500 connections and 28,000 turns a second.

The price is that a lost packet delays all the connections between two nodes, as it does their calls.

| Measured | |
|---|---|
| A Redis GET, directly | 0.06 to 0.08 ms |
| At a public port on the primary's node, with `hold: sync` | 0.21 to 0.23 ms |
| Through `driftwell proxy` to that node | 0.46 to 0.53 ms. This misses the goal of adding 0.3 ms: it has a second process, TLS and HTTP/2. |
| With `hold: output` | 11.6 ms, which is the quorum |
| An echo with no hold: direct, through one node, through two (`go test ./internal/tunnel -bench Turn`, one run) | 24, 45 and 198 µs |
| 256 MiB from the app: at the primary, 10 ms away, 75 ms away, on links of 1 Gbit/s | 291, 121 and 107 MB/s |

## Redis beside `WAIT`

The goal was 0.9 of the rate of Redis with one replica, `appendfsync always`, and `WAIT 1` after each SET.

| SETs a second | 1 client | 50 | 200 |
|---|---|---|---|
| With `WAIT` | 88, 90 | 4,197, 4,385 | 14,073, 14,911 |
| `hold: output`, at first | 79, 80 | 2,846, 3,305 | 9,225, 10,009 |
| With empty cuts confirmed early | 77, 77 | 3,230, 3,316 | 9,206, 9,820 |
| The same, with a cut every 0.5 ms and not every 2 | 77, 77 | 3,281, 3,477 | 9,492, 10,110 |

That is 0.87, 0.78 and 0.68, so **the goal is missed** here.

- My first guess was the interval between cuts. Shortening it by itself changed nothing.
- Timers on each stage then showed bytes held for 14.4 to 16.0 ms with 50 clients, though a commit took 11.3. A third of the cuts were empty, and those
  [paid two round trips](bugs/an-empty-cut-cost-two-round-trips.md). With that fixed the hold is 13.6 ms. The rates moved by less than they vary.
- The shorter interval then gained 2 to 5%. It was reverted, since beside an open stream every cut would list the running writes, and a failover would leave those in doubt.
  The commit is "primary: cut every 0.5 ms for held bytes".
- One client's remaining 1.7 ms is mostly the seal (0.8 ms), the encoding (0.2) and a commit that is slower than Redis's acknowledgement.
- With 200 clients the node spends about 78 µs on each turn, half of it in system calls: a relay reads and writes each message once more each way.
  Three nodes, their network and the clients shared the four cores, and replies come in bursts. A machine with more cores was not tried.

## Public numbers

A number is claimed in the catalog as the pseudo-host `tcp/5432`, so reserving, merging and freeing it needed no new code. A gateway's record can be stale, so the request
says how the port was exposed, and the primary compares that with its own release.

Letting tenants have any number above 1023 was the first plan. But a node retries a port that is taken, so a tenant could have seized the catalog's port, or a monitor's,
the moment that its program restarted. Tenants therefore get a range of their own.

Requests come to the app from a private address, so that it believes `X-Forwarded-For`. A raw connection has no such header, and a mail server that
trusts private networks would relay for the whole internet. So connections to an exposed port come from an address in no private range.

net/http can hand over a TLS connection only by its ALPN, which many clients do not send. So the node does the handshake itself, and gives the server those that are for HTTP.

## Calls between services

The caller's bytes wait for its own cut. That rule stops twice:

- **A trial start is not cut until it is healthy,** and most apps need their database to become healthy. Those bytes pass once the primary is confirmed.
  No request has run by then, so only what the start itself wrote can be undone. Holding them would have made every such deploy time out.
- **A drained primary takes no more cuts,** but an app may flush to its database as it stops. A held call then asks for one more.

No small rule closes the first gap. A failed deploy must leave the state as it was, a call must wait for the state behind it to commit, and a start may need the call's reply. Any two of these exclude the third.
The options below were reasoned about, and none was built.

| Option | Why not |
|---|---|
| Commit the start's writes at its first call | A failed deploy would give the old release a half-migrated state. |
| Let calls pass only while the start has written nothing | An app that opens a log or a lock file before it connects could never be deployed. |
| Undo the other service too | It has answered its other clients meanwhile. |

A rehearsal must not call, since a migration would run beside the old release. With no network it would fail every time, so it gets a reader's trap, and ends without a verdict if it springs that.

A write that calls another service took 62 ms. Its cut waited 20 ms for the running write, which was waiting for the call. Such a cut now goes ahead at once, and the write takes 42 to 43 ms: three commits.

## A `port` that is not HTTP

Any whole request could change an app that counts all it gets. So a deploy sends a request whose head never ends. A web server waits, and Redis, PostgreSQL or sshd speak or hang up.
It adds 150 ms to a first deploy or a rehearsal without `health`. A server that is slower than that to object gets through, as before.
