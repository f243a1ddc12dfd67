# Storms

## The problem

At 0.4.0, 500 sleeping services were woken at once among 1,000, on twelve nodes that shared seven cores of a busy machine. Half had no answer after 90 s, nodes took each other for down 1,388 times,
and services in use left a fifth of their requests unanswered. After all nodes restarted, the first requests waited a median of 17 s.

It was a loop. Starts filled the processors, heartbeats came late, connections were closed, leaders resigned, and their successors began the same starts again.
Half of a node's CPU went on a watch on locks for each mount. That had already become one program and one ring for the node, so the work here began without it.

## What a wake costs

A wake alone takes about 100 ms, nearly all of it CPU. In a storm of 150 (`perf record` on its four cores):

| | Share |
|---|---|
| The nodes, with the load beside it. Making the container is 7, probing its port 4, and serving its mount 2. | 48% |
| The container's first process, before it becomes the app | 31% |
| The apps | 14% |

That first process takes 16 ms to initialize 332 of the program's packages, and then makes about 2,500 system calls for 46 mounts. No part stands out.
The guess that its first collection was half of the 16 ms was wrong: `GOGC=off` saves 0.5. Go initializes packages in the order of their names, so `entrance` cannot come any sooner.
**Starts were not made cheaper.** That needs a small program of its own in place of libcontainer's. [Dozing](dozing.md) avoids most of them instead.

So the floor for a storm is the wakes' CPU divided by the idle cores. What can be won is that nobody else waits behind them.

## The design

| | |
|---|---|
| **Wakes are paced** (`fair.Pacer`) | A node runs one for every four processors, and more only while processors are idle, which it measures every 50 ms. A turn lasts from the mount until the app is healthy. It lapses after 1 to 4 s, the later the more apps are still starting. The start of a service that was in use, as in a failover, does not queue. Opening a copy is paced likewise. |
| **A start gives way** (`container/giveway.go`) | It has a time slice of 20 ms until it is healthy, so any thread that wakes may preempt it. Its share is the same. This needs Linux 6.12. |
| **Members rejoin in turn** | After a node's start, four at a time, and more while processors are idle. One that a request or a peer asks for goes at once, and so does one that has jobs or never sleeps. |
| **A silent peer lingers** (`peer/silence.go`) | It is down after the same 600 ms, and its calls and streams end, because a failover waits for that. Its heartbeats and messages stay connected for 1.8 s more. So a node that was late finds its peers as it left them, and is up again at its first pong. |
| **A start outlasts a moment without a quorum** | Its leader waits 2 s before it resigns. It holds up no election meanwhile. |

| Not built | Why not |
|---|---|
| A low priority for starts | They take the kernel's locks on mounts, networks and control groups, and a neighbour that spins would starve a failover. |
| A greater weight for the node | It would take from the apps under every load, and a weight does not decide who runs next. |
| To take a peer for alive while its kernel acknowledges pings | A process that hangs must still be replaced in 2 s. |
| A process that starts the others | `os/exec` keeps its thread from stopping for the collector until the child has run, and so does making a thread. The longest pauses were 125 ms among six nodes on four cores, and 1 ms with a core each. Libcontainer starts its own process, so all of it would have to move. |

## Each change by itself

`BenchmarkStorm`, small, on four cores of a machine whose load average went from 30 to 220. So these are single, rough runs. The others' p99 before each storm was 24 to 38 ms.

| | Wakes: median | The others: median; p99 |
|---|---|---|
| **Six nodes share four cores; 150 wakes** | | |
| Before | 4.7 s | 50; 415 ms |
| Paced | 3.3 s | 11; 107 ms |
| With everything, when the machine was much busier | 4.5 s | 15; 183 ms |
| **Three nodes with a core each; 60 wakes, two seeds** | | |
| Paced | 1.6 s | 25; 160 ms and 20; 150 ms |
| And starts give way | 1.6 s | 21; 64 ms and 22; 89 ms |

Rejoining in turn took the median wait in the first 5 s after a restart from 2.1 s to 0.16 s, and the worst from 5.4 to 3.8 s. In the busier run they were 1.6 and 5.6 s. The price is that all were redundant after 9 s, and not 6.
No node was taken for down in any of these runs, so lingering and the wait for a quorum have only their tests. The pacing of opens was not measured by itself.

The benchmark's first audit found bookings missing. It had read without a session's token, which allows an old copy. With the token, none was missing in any run.
