# Seventy sites with delays

## The problem

The fleet's target is 5,000 services on 70 sites. On one machine those had only run with no delay between them. The relay takes two descriptors for each connection, so 70 nodes need 29,000, and the limit was 20,000.

## The network

The router that [loses packets](packet-loss.md) needs no descriptor, so a cluster of over 32 nodes now uses that. It then failed in three ways, one after another.

| Seen | Cause | Now |
|---|---|---|
| By reading: 620 MB | A queue of fixed size for each of 4,830 paths | One heap for each thread |
| Round trips of 5 to 10 s, and no node ever ready | One thread routed 22,000 packets a second. Pairs that have just met send 145,000. | A queue of the TUN device and a thread for every six nodes |
| With six threads and 120,000 packets a second: round trips of 1.3 s, and 700 downs a second, for good | The loop below | See below |

Our first try at several queues made a device for each, so only one carried anything. And the boot asked each node whether it was ready every 10 ms, which took more of the supervisor than the routing did.

**The loop was the product's.** A node that finds one heartbeat overdue raises an alarm, and asks after all its peers. That made every heartbeat quick until its pong came. With round trips over a second, the next alarm came first.
So no pair ever rested again, and their heartbeats kept the queues full. A real node on a congested link would do the same to itself. An alarm now sends each resting peer one heartbeat.

Nodes beyond the first 32 also join 0.4 s apart, and the threads were doubled. All three came in one run, so what each gains by itself is not known. After them the 4,830 sessions began once, and no node was down.

## Sleeping groups and false downs

At each down, every sleeping group that the node led held an election, opened copies and told the catalog: [12,900 elections for 5,600 downs](storms.md#beside-040). With [dozing](dozing.md) it would also lose its app.
A sleeping member now excuses a node for the 1.8 s in which its connections linger. A request or a message ends that at once, so no client waits for it.
If the node returns, the group hears nothing. That is sound only because a group that has sent nothing for 5 s has nothing to repeat. It has its tests, and was not measured.

## Figures

`go test ./bench -run '^$' -benchtime 1x -bench '^BenchmarkFleet$' -fleet-nodes 70 -fleet-services 700 -fleet-phases wake,loss -fleet-rate 100`. One run at nice 5, on 32 cores with a load average of 85 to 300 from other work, so times are rough.

| | | Target |
|---|---|---|
| An empty node | 4.4% of a core, 47 MB | 5% |
| 691 deploys at once | 12.7 a second, and no node taken for down | 50 a second: **missed** |
| A node with 30 members, of which 10 doze | 5.7% of a core, 106 MB, 630 descriptors | 5%: **missed** |
| A sleeping service's first read; write: median | 22; 27 ms, with the distance to its voters | |
| A site with 41 members is lost: all take writes | 2.0 s | 5 s |
| Another, with 55 and the catalog down | 2.5 s | 5 s |
| Others' requests meanwhile | None of 6,664 unanswered | |

The supervisor takes 1.2 cores when all is idle. Every node's programs on the kernel's tracepoints also run for every other node's sockets, which inflates all costs here.

Most of the 60 MB that a node gained was garbage: the watcher of tenants looked ten times a second, so the node never counted as quiet. It now looks once a second while all their apps doze. That was not measured again.

**5,000 services have not run this way,** only [on separate machines](fleet.md#a-machine-for-each-node). These 700 took 6 GB of disk, most of it the nodes' logs and images.
