# Full links

## The problem

An app that wrote faster than its links carry got nodes taken for dead. With three sites 200 ms apart, links of 8 Mbit/s that carry real packets, and two clients that store 2 MiB in each request,
two minutes had 44 such deaths and seven elections, one of them at a quiet neighbour. Each primary's node also found that it limped, for losing 11 to 58% of its packets, and handed over to one that then did the same.
The relay that most tests use ends each TCP connection and queues fairly, so none of them could see it.

## Why so many packets were lost

[BBR is restarted every 5 s](packet-loss.md#congestion-control), to spare commits its pauses. A restart forgets the link's rate and keeps the window, so a backlog then leaves at several times what the link carries.

A connection whose writes wait for room, and which loses packets meanwhile, is now left alone until it has had no backlog for a minute. It then runs plain BBR, as copies do, and bears the pauses.

| Option | Why not |
|---|---|
| The copies' own pacer | Its least rate is 25 MB/s, so it protects no narrow link. |
| CUBIC while there is a backlog | A link that also loses packets at random would all but stop. |
| A smaller burst in the log's flow control | It bounds each service, and not their sum, nor the calls that carry requests. |

None of these three was built.

## What counts as a sign of life

The first burst still overruns the link, so a lost heartbeat must not decide alone. The plain rule, that any byte from a peer or any that it acknowledges shows it to be alive, would slow two real failovers:

- The kernel of a frozen process goes on acknowledging.
- A peer that cannot hear this node goes on sending.

In both cases the heartbeats' own packets get through. So other bytes count only while those do not: bytes that arrive while the peer's pings do not, and bytes that are acknowledged while this node's pings are not.
The counts are the kernel's, which include what waits behind a lost packet. They are read only while a pong is overdue. After 10 s without a pong nothing counts any more.
A link on which this has happened is not steady, so its peer is not suspected early for the next ten minutes.

## A slow recovery

With all of that, 2 of 30 runs of the test still had a death, near the burst's end. We guessed that the heartbeats' TCP had backed off, and stayed silent once nothing else was left to cross. So a peer also gets as long again as its pongs have been crowded out.
That was the rarer cause. Mostly it was the kernel that ended the connection for messages. `TCP_USER_TIMEOUT` counts from the first packet that is sent again, however much gets through afterwards, and 4 MiB of losses take more than its 10 s at 4 Mbit/s.
A node now looks at its connections twice a second, and moves that timeout so that it counts from the last progress.

That left 5 deaths in 150 runs. BBR ignores losses, and believes its old estimate for ten round trips, so the link dropped most packets for long enough to end the heartbeats' connection, or an idle one.
So the same look caps the pace of a connection that loses a third of its packets, at a little under the rate at which they arrive. A little over it left 2 deaths in 90 runs: the queue stayed full, and dropped far more of the other connections' packets than of the backlog's. The cap then rises until it no longer matters.
The kernel's own figure for that rate would not do, since it can stay at an old, high value once a burst has all been written.

## Limping

A node counts no losses while it has a backlog for any other site, since the paths to several sites may share one uplink. The price is that a link which is both lossy and always full is not found to limp.

## The result

The same two minutes, in one run on a busy machine, had no death, election or handover, and 94 writes of 2 MiB where there had been 66.
