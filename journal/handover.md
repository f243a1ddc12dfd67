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
| The heir starts without waiting for its first entry | 100 | 0 | 0 | 70 | 200 | 100 | 470 ms |
| The quorum has moved beforehand, to a witness 30 ms from the heir | 100 | 0 | 0 | 70 | 30 | 100 | 300 ms |

- **The quorum goes first.** The mover asks the heir for its round trips, and gives the votes to the members that the
  heir would choose. The old primary's last commits then cross the ocean, but they are pipelined: answers pause for one
  round trip and then flow again. No vote moves until all the new voters have caught up, which keeps that spell to two
  round trips.
- **The heir need not commit before it starts.** A new leader waits for its first entry only to learn which earlier ones
  are committed. An offer is made only when all are, and says so, and that term can have no more (I6, I10). Nothing
  leaves the heir before its own commit or lease (I2, I9). The simulation's check of I6 was restated for this: the state
  must have reached the term, or the term's first entry must come next.
- **The last cut is the last.** Reads and background writes make cuts too, and the offer waits for an empty pipeline. So
  a drain now holds all cuts after its own, and returns when that is proposed.
- **Held requests follow the offer.** The old primary names its heir at once, a round trip before it hears of the
  election. A request can overtake the offer, so the gateway says who sent it on, and the heir holds it rather than send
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

## A stopping node

A primary that got SIGTERM under heavy load once took 11 s, 8 of them before its handover began, because the node first
waited for its gateway's requests. It now hands over first. That run was not reproduced.
