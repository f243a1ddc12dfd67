# Packet loss

## The problem

Nodes [forced CUBIC](liveness.md#congestion-control) on their connections, because BBR pauses every 10 s. CUBIC takes each loss for congestion, so a connection carries at most about 1.2/√p packets in a round trip.
At 1% loss and 80 ms that is 150 packets a second. In a trial, writes became ten times slower. No test could see it, because the development cluster's relay ends each TCP connection and so loses nothing.

## A network that loses packets

Loss matters only together with delay, so both must be under the nodes' own TCP. `netem` is missing from some kernels, and firewall rules would outlive a supervisor that is killed.
So with `loss_percent` the supervisor routes a block of loopback addresses into a TUN device, and delays, drops and readdresses each packet itself. The device and its route end with the process.

That takes two system calls for each 1,500 bytes, acknowledgements included, where the relay takes two for up to 64 KiB. So the relay stays the default, and the catalog always uses it.

## Congestion control

Linux's BBR pauses once its least round trip is 10 s old. Switching a socket to another algorithm and back starts that clock again, and keeps the congestion window.

`make bench-loss BENCHFLAGS='-state-mib 32 -length 12s -lossy-rate 1000'`, with five sites 80 ms apart and 1,000 requests/s, on three cores of a busy machine, one run each. Writes' p50 / p99 in ms:

| | No loss | 1% on every link |
|---|---|---|
| CUBIC | 186 / 233 | 334 / 1,197 |
| BBR | 192 / 326 | 224 / 427 |
| **BBR, restarted every 5 s** | 184 / 247 | 184 / 339 |
| BBR, restarted every second | 184 / 250 | 182 / 340 |

We expected the restart to cure only the pause, and the median under loss to stay a sixth higher. It cured that too. The likely reason is that BBR starts with a pacing rate of nearly three windows in a round trip,
so a burst after a loss is not held to the connection's mean rate. That was not traced.

At the main job's peak of 6,000 requests/s, with `-state-mib 256 -length 11s`, on a quiet machine of 32 cores, three runs each in turn:

| | No loss, p50 / p99 | 1% on every link |
|---|---|---|
| CUBIC (the commit "socket: use CUBIC between nodes, for comparison") | 173–174 / 196–198 | Most writes get no answer. |
| **BBR, restarted every 5 s** | 172–176 / 190–218 | 253–254 / 410–426 |

**So at the peak the median grows by 44 to 47%, against a target of a fifth.** That is one round trip. A lost packet holds up all that follows it on its connection until it has been sent again,
and a connection that carries 100 packets in a round trip nearly always has such a gap. No congestion control can change that.

## More connections for calls

Calls promise no order, so they need not share a connection. Twice a second a busy session works out, from the kernel's counts, which share of its calls
were held up by a lost packet. It then uses as many connections as bring that down to a tenth, up to 32. Without loss it keeps to one, on which calls share packets.

`BenchmarkPacketLoss` with `-state-mib 128 -length 7s`, at 6,000 requests/s, on 19 cores of a quiet machine, three runs each in turn. Writes' waits in ms:

| | No loss, p50 | 1% on every link, p50 | p99 | Growth of the median |
|---|---|---|---|---|
| One connection | 173, 172, 170 | 255, 255, 241 | 411, 409, 423 | 48, 48, 41% |
| **As many as the losses need** | 170, 171, 171 | 182, 180, 181 | 318, 313, 311 | **7, 5, 6%** |

**Wrong guess: that the log's messages would need the same.** They must arrive in order, so they would have had to be sent twice. But a commit needs only the quicker
of two voters here, and its median grew by just 6 to 13 ms. Where one voter is near and the other far, a loss costs only the short round trip.

Calls that average over 16 KiB stay on one connection. They may be what fills the link, and services share it fairly only within one connection.

## What it may cost

- BBR never drains a queue to measure the link. On a link that messages and calls fill, it will keep the router's buffer full, as CUBIC does, and lose more packets. That [got nodes taken for dead](full-links.md).
- BBR paces, so a burst on a quiet connection takes part of a round trip to leave. The machines above default to BBR, which may leave pacing on under CUBIC too, so the table may hide that.
- Copies now ask for plain BBR, where they had the machine's own choice. They still [yield to losses](repair.md#heeding-loss), so a copy over a lossy link falls to its least rate, 25 MB/s.
- On a kernel without BBR, connections use CUBIC as before. The kernel loads `tcp_bbr` by itself when root asks for it.
