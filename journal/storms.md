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
Starts were made [only a little cheaper](#the-cpu-of-a-wake-and-of-a-nodes-start). [Dozing](dozing.md) avoids them instead.

So the floor for a storm is the wakes' CPU divided by the idle cores. What can be won is that nobody else waits behind them.

## The design

| | |
|---|---|
| **Wakes are paced** (`fair.Pacer`) | A node runs one for every two processors, and more only while processors are idle, which it measures every 50 ms. A turn lasts from the mount until the app is healthy. It lapses after 1 to 4 s, the later the more apps are still starting. [None waits more than 10 s](bugs/a-wake-waited-until-it-was-refused.md). The start of a service that was in use, as in a failover, does not queue. Opening a copy is paced likewise. |
| **A start gives way** (`container/giveway.go`) | While six or more wakes wait, each has a time slice of 20 ms until it is healthy, so any thread that wakes may preempt it. At first every start did, which a failover on a busy machine cannot afford. This needs Linux 6.12. |
| **Members rejoin in turn** | After a node's start, four at a time, and more while processors are idle. One that a request or a peer asks for goes at once, and so does one that has jobs or never sleeps. On a busy machine the others also wait, up to 5 s, for apps that are starting. |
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
No node was taken for down in those runs, so lingering and the wait for a quorum have only their tests. The pacing of opens was not measured by itself.

## Beside 0.4.0

`-storm-nodes 6 -storm-services 600 -storm-rate 115 -storm-seeds 1`, on four shared cores: as many members for each node, and wakes for each core, as at full size. One run each, at a load average of about 70. Both had this tree's relay.

| | 0.4.0 | Now | Target |
|---|---|---|---|
| 300 wakes: median; worst | 4.4; 8.2 s | **13.4; 27.2 s** | all answered: met |
| The others meanwhile: median; p99 | 45; 775 ms | 26; 169 ms | |
| Their p99 rises | 35 times | 7 times | 2: **missed** |
| Nodes taken for down | 0 | 0 | met |
| After a restart, each service's first answer: median | 6.2 s | 5.4 s | 3 s: **missed** |
| Of which the nodes' own start | 3.1 s | 3.2 s | |

**The wakes pay for the others, and by more than they should.** The processors were 97% busy, and the nodes used 186 ms for each wake, against 80. A slow storm feeds itself: 300 leaders and their requests poll while they wait, the load beside them runs for longer,
and the first to be woken fall asleep again after 10 s. Those were not told apart. The next step is to queue a wake before its leader opens, with its request parked.
Without giving way, the wakes took 10.4 and 22.6 s, and the others' p99 was 213 ms. With twice the places they took 16.9 and 29.6 s. So neither explains it alone: see [below](#why-the-wakes-were-slow). The gateway's choosing among members for waiting requests was 5% of the profile.

**The full size was not measured.** Twelve nodes with 1,000 services collapsed on four cores, with some 400 downs in every 10 s, before any storm. The cause was the development cluster's relay. It had a session's weight against 48 for the nodes, got an eighth of a core,
and so silenced every link. Its threads' priority changed nothing, because the kernel shared by session. With the session's raised in that same run, it took most of a core, and downs fell to 10 to 30 in 10 s. It now goes first where nodes outnumber the processors, except on cgroup v2.
The collapse of 0.4.0 may have had the same cause. That run also shows what is left of the loop: 5,600 downs brought 12,900 elections, most of them in groups that slept. Those need not heed a peer that only lingers.

The benchmark's first audit found bookings missing. It had read without a session's token, which allows an old copy. With the token, none was missing in any run.

## Why the wakes were slow

A review found two causes, of which the first hid the second.

1. **A request that the primary held looked for another target every 10 ms.** So 300 woke 30,000 times a second, and the cost of a storm grew with the square of its size: the nodes used 95 ms for each of 100 wakes, and 152 ms for each of 200.
   0.4.0 polled too, but not for long. Such a request now looks after a quarter of its age, and at least every 250 ms. Its answer does not wait for a look. The test of a 10 s start allows 150 looks.
2. **The pacer stayed at its floor,** because other work left no processor idle. That was one wake at a time on four cores, which also waits for its probes and its commit. The floor is now twice that.

`-storm-nodes 3 -storm-services 400 -storm-rate 50 -storm-seeds 1 -storm-phases wake`, on four cores that a whole run of the tests also used. One run each, so these are rough. The last had a quieter machine, as its lone wake shows.

| | 200 wakes: median; worst | The nodes' CPU for each | The others: median; p99 | A wake alone |
|---|---|---|---|---|
| 0.4.0 | 3.1; 6.4 s | 79 ms | 21; 727 ms | 147 ms |
| Paced | 9.3; 20.0 s | 152 ms | 18; 520 ms | 181 ms |
| And held requests rest, and no wait passes 10 s | 6.8; 13.6 s | 97 ms | 12; 153 ms | 146 ms |
| And twice the floor | 4.9; 9.7 s | 79 ms | 10; 103 ms | 98 ms |

Wakes still seemed slower than at 0.4.0, but see below. The profile is now flat. The pacer counts work of a low priority as busy, and could take that time too.

## The comparison was unfair

0.4.0 seemed to wake an app for 103 ms of four cores' time, of which its nodes alone took 77. That left too little for a container and an app.
**Its containers were not on those cores.** Libcontainer resets a process's affinity, and only this release keeps containers to their node's. So under `taskset`, 0.4.0 had the rest of the machine too, in every table above.
`-cores 4` confines both.

`-storm-nodes 3 -storm-services 400 -storm-rate 50 -storm-seeds 1 -storm-phases wake`, under `taskset` on four cores, at a load average of about 150 from other work. One run each, so these are rough.

| | 200 wakes: median; worst | The nodes' CPU for each | The others: median; p99 | Their p99 rises |
|---|---|---|---|---|
| 0.4.0, as measured before | 2.9; 5.1 s | 77 ms | 48; 677 ms | 20 times |
| 0.4.0, with `-cores 4` | 4.9; 9.4 s | 87 ms | 42; 534 ms | 20 times |
| Now, with `-cores 4 -storm-sleep 9s`, so that none dozes | 4.4; 9.5 s | 78 ms | 11; 88 ms | 3.9 times |
| Now, with `-cores 4`, and apps that doze | **0.8; 2.4 s** | 26 ms | 52; 223 ms | 6.1 times |

The target of 2 times is **missed** in both. The others of a dozing storm wait longer, but for a quarter of the time.
Wakes of dozing apps were at first not paced. With 300 on six nodes, the others' p99 was then 3.2 s. Such a wake now keeps a turn until its first commit, or for 100 ms, and on a full machine that limit is what ends most turns.

## The CPU of a wake, and of a node's start

From `perf record` on the four cores, in storms with no dozing. A wake took 125 to 165 ms of them, as the machine's other load varied.

| | Before | After |
|---|---|---|
| The container's first process | 31.5% | 24.5% |
| Of that: Go's initialization of 334 packages, and its collector | 15% | 8% |
| Of that: libcontainer's mounts and the rest of its work | 11% | 12% |
| The node making the container | 7% | 7% |
| Probing its port | 3% | not measured since |
| The rest of the nodes' work, in which nothing is over 5% | 29% | 35% |
| The app | 13% | 14% |

| Change | By itself |
|---|---|
| The first process runs on one thread (`container/entrance/threads.go`) | 17 to 10 ms of CPU until libcontainer begins. On busy cores that took 96 ms and now 11, since the collector had waited for every thread. `GOGC=off` gained nothing. |
| A start in a crowd is first probed after 16 ms, and not 2 | At most the 3% above |
| A copy that was only suspended is scrubbed after 15 s, and not at once | 1% of a storm, and 2.6% of one among dozers |
| The pacers share their readings of the processors | Under 1% |

Even a container that cost nothing would make a wake only 1.5 times cheaper. So we did not write a first process of our own, which would have to repeat libcontainer's care with a hostile image's links.

A node's start took about 370 ms of CPU before it dialled a peer, with 600 services.

| | | Now |
|---|---|---|
| The kernel's programs that watch for killings, mostly zeroing a table of 32 MB | 200 ms | Beside the rest. Only the first container waits. |
| The catalog's cache | 90 ms, or 150 µs a service | On all processors |
| Decoding all of the kernel's BTF, beside that | 145 ms, and again for the write log | 48 ms: the library's next version decodes only what is looked up |

With 400 services on three nodes, first answers after a restart of all took a median of 2.3 s, against 2.8 s for 0.4.0 with its unconfined containers.
With 600 on six nodes they took 11 s, in a run in which the whole machine stood still for seconds, at a load average of 234. **So the target of 3 s is shown only at the small size.**

## At full size, with dozing

Twelve nodes of two cores, 1,000 services and 500 wakes at once, on a 32-core virtual machine that ran nothing else. 281a6441, whose services sleep, and eeb3532c, whose services doze, ran in turn.

```sh
go test -tags seccomp ./bench -run '^$' -benchtime 1x -bench '^BenchmarkStorm$' -storm-seeds 1 -storm-phases wake -cores 2
```

| Three runs, in ms | Asleep | Dozing |
|---|---|---|
| The wakes' median | 2,822, 2,135, 2,015 | 288, 250, 294 |
| Their worst | 6,019, 4,920, 4,561 | 896, 650, 589 |
| The other services' p99 before | 18, 21, 18 | 19, 18, 17 |
| Meanwhile | 53, 78, 42 | 95, 89, 71 |
| Their worst wait until the crowd sleeps again | 72 to 84 | **498 to 533** |
| The host withheld the processors, in s | 97, 28, 7 | 4, 2, 19 |

No request went unanswered, no node was taken for down, and no write was lost or doubled. Wakes are seven times as quick, but **the neighbours' p99 misses its target of 2× by more than before.**
The storm is shorter, so that p99 is of some 200 requests in place of 1,000. The neighbours' worst wait afterwards is six times as long, and is traced below.

## Falling asleep in turn

The worst wait came when [the whole storm fell asleep at once](bugs/a-storm-fell-asleep-at-once.md).

`-storm-nodes 3 -storm-services 160 -storm-rate 100 -storm-seeds 1 -storm-phases wake -cores 1`, with that change alone and the old program in turn. They had five cores of a machine at a load average of 100 to 200, so the figures are noisy.

| Three runs of 80 wakes, in ms | At once | In turn |
|---|---|---|
| The others' worst wait until the crowd sleeps again | 510, 342, 179 | 107, 124, 84 |
| Their p99 in that time | 206, 117, 80 | 58, 45, 46 |
| Their p99 during the wakes rises, times | 1.8, 3.5, 2.1 | **3.2, 3.4, 4.6** |
| The wakes' median | 364, 481, 446 | **553, 485, 546** |

The last two rows are worse, though no app falls asleep in the time that they cover. That p99 is of 110 to 190 requests, so it is about the second worst. **Its target of 2× is still missed.**
A wake does not pass through the new code. But the benchmark begins its storm 16 s after the members are asleep, and an app may now stop up to 10 s later than its member. So fewer dozers may have been ready. Nobody counted them.
A wake of a dozer takes 25 to 38 ms of the nodes' CPU, and the pacer keeps at least one under way on a node of one core, so the others share a full processor for that second. Nothing was changed for that, and the full size was not run again.
