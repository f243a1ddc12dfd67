# Many instances

100,000 instances on 70 nodes are 4,300 members a node. So four nodes were run at that density, on six cores of a busy machine. Each figure is one run,
unless it says otherwise. [The results](../docs/performance.md#fleets-and-instances) are in the documents.

## A burst that fed on itself

The first release on 1,000 instances reached 488 in 80 s. By then about 270 containers were waiting for the kernel's lock on mounts, though the sweep allows 16 deploys at once.

- Under load a start took over 500 ms, so the app counted as slow, and its copy started a second container early. Now an instance must be busy for that.
- A turn to start a container lapsed after a second, so slow starts let more in. Now one service's instances also share at most four turns that never lapse.
- The sweep began another deploy for each that it lost sight of. Now it narrows instead.

Together these made the release take 74 s. They were not timed one by one. **On a quiet machine they gain nothing:** in three runs each, 600 new keys
came at 60, 64 and 67 a second before all the changes on this page, and at 59, 64 and 65 after them.

A member now watches each deploy, where the directory's node made 40 calls a second for each. An instance that only a sweep has woken sleeps after 10 s. Neither was timed.

## Thousands at once

| At 4,300 members a node | Before | After | The change |
|---|---|---|---|
| An idle node | 221–348 MB | 229–242 MB | Only 131 MB was live. Counting the sleepers allocated too much for the node to seem quiet, so it kept its garbage. That limit now grows with the members. |
| One node restarts | 57 s | 14 s | 8,000 witnesses were added, and 900 joined before they were given up on. Now a node's sleepers wait for 32 new members at a time. |
| All restart | 1,300 members back in a minute, and slowing | over 10,000 in 140 s, but **not recovered after 170 s** | Hellos, repeated every 2 s, took much of the CPU. An instance's now back off to 15 s. |

In the last row, a group that had a leader replaced the voters that had yet to answer, and 9,000 removals later the nodes were still short of CPU. A removal's
notice seems also to make a member, with its syncs, at a node that never joined. The cure was to [let them rejoin in turn](bugs/thousands-of-instances-rejoined-at-once.md).

All instances have one spec, and so drew the same lots for nodes. Now the key is in the lot. It also picks the founder within a site, and decides between sites within a millisecond.
Four nodes had 709 to 800 members before, and 736 to 763 after.

| The directory's table | 100,000 rows | A million |
|---|---|---|
| Find a row: parsing its whole bucket; only that row | 44; 36 µs | 179; 91 µs |
| Replace one, likewise | 115; 85 µs | 621; 363 µs |
| Read all, as the first change after each wake does | 62 ms | 660 ms |

**Wrong guesses.** Polls, syncs and walks over all members were suspected first. A founding costs the nodes about 150 ms of CPU, with a flat profile, and its rate
barely fell between 1,000 and 5,000 instances. **Left alone:** a live reader's watch on locks opens an event for each CPU at each start, which was 7% of the CPU with 32.
A container's start reads all of its node's mounts. The directory never drops a publication's file.

## Following one user

Simulated: 1 MiB of state, and one user who sends 50 requests in Tokyo and then goes on in Paris. Each figure is the median of 11 runs.

| Requests until it has moved, at so many a second | 0.02 | 0.1 | 0.5 | Most moves; copies in 1,000 requests, with users in both places |
|---|---|---|---|---|
| As a service | over 200 | over 200 | 100 | 0.6; 1.0 |
| A copy's fixed price scaled to its size | 89 | 98 | 101 | 0.6; 1.6 |
| And demand judged on 10 requests, over 64 s or more | 44 | 48 | 60 | 2.6; 7.2 |
| On 5 | 30 | 24 | 60 | 2.7; 8.4 |
| **On 5, over 16 s or more** | 30 | 24 | 24 | 2.7; 8.4 |

The target of about 10 is missed. A move must save three standard deviations more than chance, which alone takes nine requests after demand has tipped.
An instance's wishes now outlast its sleep, which the simulation does not model. Services keep their prices.

## The questions for separate machines

Does one directory keep up with 70 nodes that found 1,000 instances a second, and release to 100,000 in 10 minutes? Do the markets' writes grow in step from 4 to 32 machines?
On one machine all nodes share the kernel's lock on mounts, and the processors.

## On separate machines

**Two questions that one machine cannot answer.** Does the rate of writes grow in step with the machines, when each has
processors of its own? That takes 32 small ones. And does one directory keep up with 70 nodes that make 100,000 instances?

**The markets,** once, on machines of two cores, whose hosts withheld 3% on average. 256 markets shared a skewed load.

| | Writes a second | p50 / p99, ms | Nodes' CPU for each, ms |
|---|---|---|---|
| One primary | 2,262 | 111 / 193 | 1.3 |
| 4 machines | 969 | 297 / 4,357 | 5.5 |
| 8 | 1,550 | 201 / 4,661 | 5.3 |
| 16 | 3,618 | 272 / 4,515 | 3.5 |
| 32 | A key got no answer | | |

So 16 machines took 1.6 times one primary's writes, where the aim is ten times on 32. At a few writes a second, a market presumably pays for a whole cut with each.
The run also met [two bugs](bugs/witnesses-chased-the-load.md), and has not been repeated since they were fixed.

**100,000 instances,** once, on 70 nodes on 35 machines of 8 cores, whose hosts withheld 7% on average and up to 72%. It made 40,000, at 330 a second, with the two machines that
were sampled two thirds idle. Then it stopped, because a key had had no answer for two minutes. A stalled founder had been taken for lost and its record abandoned, which nobody told it.
It held the key at its own gateway until its time ran out, as 155 others seem to have. A founder now looks at its record every 2 s (`TestAFounderFindsOutThatItWasGivenUp`). That run has not been repeated either.

**The next question for separate machines.** With those bugs fixed, do the markets' writes go on growing from 16 machines to 32? It takes 32 machines of two cores, and one for the clients.

They do not. This is one run at 0bc94133, whose hosts withheld 5% on average. One primary took 1,650 writes a second, at 1.8 ms of the nodes' CPU each.

| Machines | 4 | 8 | 16 | 32 |
|---|---|---|---|---|
| Writes a second | 844 | 2,158 | 1,987 | 3,802 |
| The nodes' CPU for each, ms | 6.0 | 3.6 | 5.0 | 4.0 |
| Median and p99 wait, ms | 284; 3,414 | 306; 2,169 | 120; 20,168 | 87; 22,758 |
| Retries | 0 | 6,269 | 86,055 | 200,076 |

On 32 machines the nodes used only 15 of their 64 cores, so their CPU in all is not the limit. The falling median and the retries suggest that
the busiest markets' machines are overloaded, and hold most of the clients. [The benchmark's own draws bear that out](bugs/busy-instances-crowd-one-machine.md).
