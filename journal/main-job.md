# The main job at full size

The figures are in [docs/performance.md](../docs/performance.md). [The latest days](#after-the-work-on-reads-writes-and-moves) are at the end. This is how the day went at first, each time that it was played at 8 GiB and the
full load, all at `session`, and what holds it back. No promise was broken in any.

| Commit | Where | Score | Mean | What dominated |
|---|---|---|---|---|
| fd9fc2a, before any work on speed | separate machines | 3,450 ms | 55.0 ms | A cold primary: 40 s of backlog after the deploy, and again after the second fault |
| 3aa49ae | the same | 3,937 ms | 57.7 ms | One machine lost a quarter of its cores to its host, and saturated as primary; 15 s of backlog after the second fault |
| e2e87f2 | the same, less that machine | 4,496 ms | 38.5 ms | 15 to 20 s of backlog after each fault |
| e2e87f2 | 18 cores of one machine, beside builds | 1,437 ms, void | 33.6 ms | The generator was 11 ms late. Backlogs took 5 to 10 s |

**So the score on separate machines did not improve,** though the steady state and the short day did. It is set by one event. 1% of a
continent's writes is 5 s of its peak, so a backlog that outlasts the 5 s of grace by as much again *is* the p99, whatever else happens.

## Where the time goes

1. **After a failover, the new primary has 1.6 s of writes to catch up on, with cold caches,** while its readers restart and their reads fall on it.
   On 8 cores it has little to spare over 1,200 writes a second, so that takes 15 to 20 s. Those two spells also add more to the mean than the
   whole margin at `session`. [Tried](handover.md#a-cold-primary-and-a-backlog-that-never-cleared): advising the kernel of hot blocks, handing it
   their pages, and a gate that tells queueing from slowness. With the faster write path they halved the spell and ended the one after a deploy.
2. **Between faults p99 is 20 to 80 ms** on those machines. In the five minutes when the single machine seems to have been left alone, it was 10 to 20 ms,
   at up to 3,500 requests/s on the busy continent. That is [SQLite's checkpoint](write-path.md#it-is-sqlites-checkpoint), and waking threads.
3. **A new service has no copy overseas for its first 85 to 100 s,** which alone is about 1% of those continents' reads. The copies now begin after 4 to 10 s and
   run near the link's rate, so only a day that begins with them can meet the score at `session`. The benchmark also prints the score less the day's first tenth.
4. **Some clients change site faster than a packet.** The load is kept as it was, for comparison, and the score is also printed without them.

## Wrong guesses

- That write capacity, which doubled, would clear the backlogs. It was measured warm, at 256 MiB and on 18 cores. None of the three holds after a failover.
- That a day at 1 GiB and 40% load said much about the full one. Its score was 42 ms.
- That separate machines would be quieter than one. They share hosts, and each wake-up costs more there.

## What to try next

- Keep a mount warm on the standby, or turn its live reader's mount into the primary's.
- Give the primary's container a higher CPU weight than readers, and send reads to the other near copy while there is a backlog.
- Run it on machines with cores of their own, to tell the design's share from the hosts'.

## A flash crowd

`-bench FlashCrowd/linearizable -crowd-fault 30s -length 40s -cluster …` at 794b8f5, once, at 8 GiB on twelve 8-core machines, with impatient clients. The crowd moves
from Asia to a silent Europe, and the primary in Tokyo loses power while the copy is crossing.

| | Measured | Target |
|---|---|---|
| From the crowd to the start of its copy; the copy | 5.2 s; 89 s | |
| From the copy's end to the primary in Paris | 4.6 s | 10 s |
| From the crowd's return to the primary in Seoul | 8.9 s | 30 s |
| Longest stop for a move; attempts failed by moves; broken promises | 267 ms; 0; 0 | 500 ms; 0; 0 |
| Requests unanswered or in doubt | **7,053** of 1,071,986 | only writes in doubt |

The last row was [traced to the copy's link, and mended](repair.md#heeding-loss). That build gave a primary fewer threads than the builds before and after it, and both primaries in Asia reported short overloads of their CPU.

## With a warm standby and admission control

Each row is one whole day at 8 GiB on twelve 8-core machines, with impatient clients. No promise was broken.

| Commit | Level | Score | Mean | Writes resume | Longest stop for a move | Unanswered or in doubt |
|---|---|---|---|---|---|---|
| d77b316 | `linearizable` | 121 ms | 53.2 ms | 1.15 s, 1.11 s | 381 ms | 22 |
| 323e01e | `linearizable` | 122 ms | 55.3 ms | 1.27 s, 0.90 s | 241 ms | 19 |
| 323e01e | `session` | 218 ms | 23.5 ms | 0.99 s, 0.97 s | 516 ms | 12 |

The guess that one event set the score was right: with the backlog gone it fell twenty- to thirtyfold. The work on the write path and on threads between those two commits
does not show in the day at all. What is left:

1. **Writes have a p99 excess of about 100 ms on every continent.** At d77b316 their median was 22 to 29 ms, and the slow ones filled each peak, not only the seconds
   after a fault. [The write path](write-path.md#on-separate-machines-at-8-gb) has the stages.
2. **At `session`, Europe's reads set the score.** Without the day's first tenth, when it has no copy yet, the score is 103 ms. [A copy that answers reads before it is whole](partial-copies.md) would end that.
3. **The means are 0.62× and 0.26×,** where the planner's simulation, on network time alone, gives 0.445× and 0.145×. The real plan is the simulated one: both `linearizable` days
   began their first copies within 6 s, and moved at 304, 906 and about 1,525 s. So the difference of 11 to 16 ms is excess. Its medians were 7 to 9 ms for a read and 24 to 29 ms
   for a write, which alone make 11 ms. A day now prints both plans, and splits its mean by continent, kind and cause.

## A generated day

Day 30001, which had not been used before, in 15 minutes at 8 GiB on twelve 8-core machines with impatient clients, at ebe6763. Each level ran once. Links were limited for each machine and not for each site.
No promise was broken.

| Level | Score | Mean | Unanswered |
|---|---|---|---|
| `session` | 169 ms | 41.5 ms, or 0.50× the network time of the best single site | 0 |
| `linearizable` | **4,072 ms** | **95.6 ms**, or 1.15× | **15**, and one write without a key at a fault |

At `linearizable` the primary stayed on a machine whose host withheld about 30% of its processors, and was overloaded there. It went on answering, and refused the excess.
**The planner does not move a primary off a machine that has become too slow for it,** though its site had another.
The day also showed that a gateway's first report could look like a swing in demand, which delayed a copy. That is fixed, but the day has not been played again.

## Two days whose records were lost

The reference day was played once more on twelve 8-core machines at 8 GiB, at 3dff542 and `linearizable`, in 23 minutes. **It has no score, and its answers were not checked.** The machines were shut down
40 s after the day's end, while the clients were still reading everything back, and the benchmark then stopped without judging or keeping its record. It now goes on to judge it.
The nodes' logs remain. They show no overload all day, although one primary's host withheld up to 26% of its processors. Each primary's machine was at most 65% busy over a minute. There were three
planned moves, and after both faults a new primary's app was ready within 0.6 s.

A day of 9 minutes at 6edd4f3, on one 32-core machine, filled its disk 4 s before the end, and with it the record. It had had 70 GB for the seed and all nodes. In so short a day the planner
exchanged two copies, and the nodes retained those that they had dropped, since each saw room on a disk of its own. **So a short day at 8 GiB needs more disk than a whole one.**

## A short day that seemed slower

On a 70 s day the mean at `session` was 53 ms, against 39 at ee1446f, and about 20 requests went unanswered, against 4 at most. The first guess was that admission
let more writes into the app at once. It was wrong: not one of them was in doubt. **The second fault strikes whichever node is the primary, and that was no longer the same node.**

| One run each, at 15% of the load | ee1446f | c64ca71 |
|---|---|---|
| The primary at America's peak, when it is cut off | Still in Amsterdam. The failover takes it to New York. | In New York for 5 s, at America's only copy. The failover takes it back to Amsterdam. |
| Network time in the mean | 23.0 ms | 31.8 ms |
| of which reads that crossed an ocean | 1.3 ms | 7.9 ms |
| Unanswered requests, which count for 30 s each | 0 | 4, adding 2.5 ms |

So the planner is punished for being on time, and its extra moves and copy are probably part of the extra CPU. But the trace showed three faults, which are now fixed:

- The gateway of the node that was cut off [kept writes for 20 s](bugs.md#gateway-a-node-that-was-cut-off-kept-writes-for-20-s). At a busy site there are 18 times as many.
- The copy that died at the first fault kept its place among the five for a minute, though a new one takes 5 s. It is now waited for no longer than a new one would take.
- Dropping a copy and adding the one that it made room for were two plans, and a move or a failover could come between them. That cost 9 s. They are now one.

At full load the mean then fell from 51–55 ms to 45–50, and the unanswered from about 20 to between 1 and 4 ([the runs](earlier-figures.md#against-earlier-versions)). It is still over ee1446f's 39–41 on a quiet host.
Toronto's copy now arrives about a second after the cut-off. In one run of three the free place went to Paris instead, and America had no copy for the rest of its peak. Probably the 16 s over
which demand's trend is taken are too long for such a day. That was left alone, since it would be tuning to a day that exists only to compare commits.

## Short days once gateways confirm the primary

The 3-minute day at `linearizable`, with 256 MiB and both faults, on a machine of 32 cores that ran nothing else:
`-bench MainJob/linearizable -length 3m -state-mib 256 -settled`. eb61d048 and d31c696a ran in turn. Times are in ms.
No run broke a promise. The network's own share of the mean was 56 or 57 in each.

| Run | Mean | Score | Failovers | Generator late, p99 | CPU seconds that the host withheld |
|---|---|---|---|---|---|
| eb61d048 | 138.1 | 1,306 | 1,773; 1,613 | 8.9 | 435 |
| d31c696a | 91.6 | 512 | 1,176; 672 | 3.0 | 205 |
| eb61d048 | 98.7 | 349 | 1,445; 1,124 | 2.4 | 27 |
| d31c696a | 80.1 | 220 | 1,022; 718 | 2.0 | 23 |
| eb61d048 | 96.3 | 213 | 1,029; 1,041 | 1.9 | 3 |
| d31c696a | 1,226.5 | infinite | 2,382; 1,632 | 1,138 | 923 |

- **Only the fifth run is clearly within the rule of 2 ms of lateness,** so these figures are leads. The score follows the
  host more than the commit.
- On a calm host the mean fell by 16 to 19 ms. That is about what [the gateways' confirmation](gateways-confirm.md) should
  give, since four requests in five are reads. The score did not fall: writes in Asia and Europe set it.
- **In the last run 19,970 requests got no answer in 30 s.** The host withheld 923 CPU seconds, beside 2,968 that it
  gave. That is twice what eb61d048 met, so these runs cannot say whether it would have collapsed too. Its record was not
  kept. The next step is to starve both commits alike, on purpose.
## An unseen day at 0.2.0

One run at commit eb61d048, at `linearizable` with live readers and `keep_alive: true`. The day and the SQLite app were
ones that Driftwell had not been tuned to.

| | Measured | Target |
|---|---|---|
| Wrong or missing responses, in 8.86 million requests | 0 | 0 |
| Writes resume after a fault, by continent | 0.8 to 2.5 s | 2 s |
| Mean wait, against the network time of one container at the best site | 1.34× | 0.80× |
| Score | 1,317 ms | about 16 ms |

The nodes were twelve 8-core virtual machines, and the clients had one more. Their hosts withheld up to 23% of a
primary's processors over a minute. The load generator ran 2.7 ms late, and the benchmark's own rule voids waits above 2 ms,
though that explains little of them. Most of the waiting had three causes:

- Every linearizable read waited for the primary to hear from a quorum.
- One move left the primary without a nearby voter for a minute.
- Two of four moves overloaded the new primary for 20 to 35 s.

## After the work on reads, writes and moves

**The question for separate machines.** One machine shares its page cache, disk and processors among twelve nodes and the
clients, and has too little disk for five copies of 8 GiB beside other work. So it cannot show whether a primary with
eight cores of its own, and a cold cache, serves the peak straight after a move or a failover. That set the last score.
Does it still, and if not, what does? The main job needs twelve machines, and one for its clients.

### The reference day at `linearizable`, with the write log on

One run at fa54ac0b: 8 GiB, 30 minutes, both faults, impatient clients, no leases and no archive. The twelve machines had
8 cores each, and their least round trip was 2 to 4 ms. The power loss was a cut from all others, followed by SIGKILL.
The nodes were profiled twice, for 8 s at most. The bare container was not run.

**No promise was broken, but 72,914 requests got no answer, so the score is infinite.** The mean was 461 ms, of which 39
were network time. The best single site has 88 ms of network time.

| From | Primary | Its host withheld, by the minute | Mean wait, ms | Mean excess |
|---|---|---|---|---|
| The start | tokyo-1 | 2 to 16% | 106 | 50 |
| 309 s, a move | paris-1 | about 10 to 25% | 88 | 52 |
| 599 s, the power loss | amsterdam-1 | 19 to 30%, then 5 to 9% | **2,325** | 747 |
| 910 s, a move | newyork-1 | 4 to 9% | 50 | 22 |
| 1,200 s, the cut-off | toronto-2 | 11 to 24% | 86 | 43 |
| 1,530 s, a move | tokyo-1 | 1 to 5% | 70 | 22 |

1. **Moves no longer matter.** The three add 0.26 ms to the mean. Each had its near voter beforehand, and none was followed
   by a refusal in its first minute. So the guess that a new primary is overloaded *because it is new* was wrong, but for
   the first 20 s after the deploy.
2. **The primary has too little room for a noisy host.** At the peak its machine is 60 to 65% busy: the node takes 3
   cores, the app and its reader 1.3, and the virtual network about 1. Overloads came when about 20% more was withheld.
3. **After the power loss, writes were refused for 150 s.** That is just how long Europe had one copy: 63 s before the
   dead one was given up, and 85 s to make another. The host calmed down at about the same time, so the two causes cannot
   be told apart. Over 6 s of that spell the primary took [12 cuts a second](write-path.md#a-primary-that-is-starved-of-cpu)
   and its gateway refused four writes in five, while the reader beside it answered 3,100 reads a second. The balancer did not
   send those to New York. The other machine at the site had no copy, Asia kept two nearly idle ones, and the primary was not
   judged to limp.
4. **A day that begins at its peak is overloaded for 20 s,** on a mount that is cold after the import. Two copies from one
   source then took 123 and 134 s, against 85 for one. As the first ended, the source spent 1.3 cores on digests.

**A second question, for the same machines.** In that day reads and writes alike had a p99 of 60 to 80 ms, even while
hosts withheld nothing. One machine, at 1 GiB, shows 7 and 35. What stalls them?

The same service took 4,500 requests/s from Asia, once with the log and once, at 037c3256, without. The builds differ in
more than the log, and the hosts withheld up to 8%. These are the waits at the primary's own gateway, where the
nearest voter is 30 ms away.

| p50 / p99, ms | Log on | Log off |
|---|---|---|
| A read waits for its version | 2.2 / **46** | 0.0 / 4.8 |
| A read in all | 31 / 62 | 31 / 45 |
| A write at the gate | 0.4 / 31 | 0.3 / 18 |
| in the app | 1.3 / 28 | 0.9 / 13 |
| from there to its commit | 32 / 57 | 35 / 61 |
| A write in all | 38 / 88 | 41 / 75 |

**So at 8 GiB the log gains 3 ms at the median, and loses at p99.** The stalls come once or twice a second, and begin
with a write that spends 20 to 35 ms in the app, which is presumably SQLite's checkpoint. Prompt cuts go on raising the
version through the backlog, and a linearizable read must wait for a quiet cut that has it. Without the log, encoding
is the largest part of the node's CPU: 29% of 2.2 cores at 5,400 requests/s, against 15% for serving requests, 8% for
FUSE, 6% for the volume's checkpoints and 6% for the gateway.

**And a third.** That day had the write log on, which has since stayed off by default. What does a day give with the
defaults, at `session`, now that a copy answers reads before it is whole?

### The reference day at `session`, with the defaults

One run of 82e19929's code, under the same conditions. **No promise was broken. The mean was 33.2 ms, or 0.38 of the best
site's network time, and the score 322 ms.** Of 8.24 million requests, two writes with no key lost their answers in a fault.
The clients' own host withheld up to 42%, and they sent 4.1 ms late at p99, which by the job's rule voids the waits.

| Excess, p50 / p99, ms | Asia | Europe | America |
|---|---|---|---|
| Reads | 6.1 / 77 | 5.2 / 92 | 5.8 / 67 |
| Writes | 22.5 / 301 | 18.6 / 322 | 23.6 / 242 |

1. **Placement is no longer what misses the mean.** Network time was 15.3 ms, or 0.17 of the best site's. The excess away from faults
   and moves adds 16.5 ms, faults 0.9 and moves 0.5. The trip from a client to its own gateway, of 2 ms or more, counts as excess here.
2. **Partial copies work at full size.** Both far continents had one after 16 s, and their full copies after 100 and 123 s.
3. **The worst spell followed a move onto a machine that was already starved.** Its host had been withholding 30 to 55%
   for a minute. Only 21 s after the move was it found to limp, by a probe that said 11%. The primary then crossed an ocean,
   and Europe's only whole copy was removed. Those 21 s add 3.8 ms to the mean. The kernel's own count of stolen time would have told sooner.
   Over all six moves 59 attempts failed, and the longest stop was 466 ms.
4. **At Asia's peak the primary went from Tokyo to Toronto, for 6% of the requests,** and stayed 89 s. Just after the day it went
   there again, 17 s after its return. Seoul's copy had been removed for limping, and its replacement was still partial. The planner
   rated the same move at 49 → 44 ms one way and 43 → 23 the other. [The cause](bugs/two-primaries-disagreed-about-a-voter.md) was found later.
5. **Writes' p99 was 27 ms at best,** and 100 to 240 for four minutes after the cut-off, while the primary's host withheld
   6 to 17% and its near voter's up to 55%. Writes resumed 1.2 and 1.1 s after the faults.

**What to try next,** in this order: cheaper encoding, which is the largest cost and the longest stage under starvation; sending
reads far away before any write is refused; stolen time as a sign for the limp rule and for a move's target; a second near voter, so
that one slow host does not delay every commit; and giving up a dead copy sooner when its continent is busy.

## After cheaper deltas, and the rules for noisy hosts

**The question for separate machines.** The four remedies above were each measured on one machine or in simulation, where
noise is made to order and does not grow with load. Do they keep a primary at 8 GiB answering through a day on real shared
hosts, and what does the bare container score there? It takes the same thirteen machines, and one for the bare container.

### The reference day at `linearizable`

One run at eae3f2f6, with the write log on, and otherwise as before. **The power was cut 91 s late,** at 691 s, so the benchmark
failed the run, and that failover counts in the score. Hosts withheld 2 to 12% on average, and up to 59% over 10 s.
The generator was 1.5 ms late at p99.

| | Driftwell | The bare container |
|---|---|---|
| Broken promises; requests with no answer | 0; 0 | 0 broken |
| Mean wait | 61.2 ms, or 0.69×, of which 42.6 are network time | 88.6 ms |
| Score | 534 ms, or 187 without the day's first tenth | 5.3 ms |
| Reads' p99 excess in Asia, Europe and America | 85, 40 and 82 ms | 5, 4 and 3 ms |
| Writes' | 534, 79 and 211 ms | 0, against a floor that includes a second site |
| Moves; the longest stop; attempts that they failed | 11; 302 ms; 4,198 | |

The bare container shared one machine with its clients, whose distance was simulated. Driftwell's clients also crossed 2 ms to their gateway.

1. **The collapse is gone.** After the power loss a replacement began in 6 s, and answered reads 11 s later.
2. **In the median stretch of 10 s, the writes' p99 is 39 ms,** and 21 at best. It was over 100 ms in 23 stretches of 180.
3. **Fleeing a limping machine now sets the score.** The primary fled five times, at a strain of 20 to 38%, and four times left its refuge again within 75 s.
   The first flight took the writes' p99 from 213 ms to 4,671 and 2,781 for 20 s, since Seoul starved as badly under the load, and had a backlog besides. The last took it
   from 210 to 1,478. [Stolen time grows with load](stolen-time.md), so a refuge looks better than it is.
4. **The cut-off sent the primary across the ocean,** because the near copy had lent its vote. Four moves followed in 70 s.
5. **The steady excess adds 16.4 ms to the mean,** and the target leaves room for 6. Of that, reads' wait for the near voter is about 5, which only leases remove.

**What to try next:** flee only when the primary's own clients have waited, for longer than a move costs them; keep a copy that has lent its vote as the successor; and play the day with leases.

## After the rule for fleeing

**The question for separate machines.** With [flights that wait for proof](fleeing.md), what does the reference day score on real shared hosts,
at `session`, at `linearizable`, and with leases, which have never played it? One machine has neither the cores nor the disk for a whole day's copies.
Three clusters of thirteen machines play side by side, so that they meet the same hosts at the same hour. One more machine runs the bare container.

**The next question** is whether that holds on a day that nothing was tuned to. Two such clusters play generated days, one at each level.

### What the five days showed

[The figures](../docs/performance.md#a-whole-day) are from 5ac0df34 for the reference day, and 8dd8d999 for the generated ones. No promise was broken in 35 million requests.
A node that lost power had its packets dropped and its process killed.

1. **No primary fled on the reference day,** where one had fled five times. Each run had three or four moves, which failed no attempt and added 0.1 to 0.3 ms to the mean.
2. **Placement meets its target, and the steady excess misses it.** Network time alone was 0.46× and 0.14× of the best single site's.

   | Mean wait, ms | Network | Faults | Steady excess | Room that the target leaves |
   |---|---|---|---|---|
   | `linearizable` | 40.4 | 3.3 | 34.0 | 8 |
   | with leases | 39.9 | 2.2 | 22.7 | 8 |
   | `session` | 12.6 | 0.9 | 11.1 | 3 |

3. **That excess follows what the hosts withhold.** These are medians over the three runs' stretches of 10 s, away from moves and faults.

   | Stolen from the primary, % | 0–3 | 3–6 | 6–10 | 10–15 | 15–20 | 20–30 | over 30 |
   |---|---|---|---|---|---|---|---|
   | Stretches | 119 | 86 | 104 | 92 | 42 | 37 | 7 |
   | Writes' median excess, ms | 13 | 18 | 20 | 22 | 26 | 40 | 169 |
   | Their p99 | 42 | 60 | 57 | 71 | 74 | 132 | 508 |

   The first column still misses the target. It includes the noise of the voter's, the gateways' and the clients' hosts, which was not separated from Driftwell's own cost.
4. **The score of 1,253 ms is from Europe's peak.** Amsterdam's primary was overloaded just before it lost power, and Paris's three times in the two minutes after, once by its disk.
   Refused writes then waited up to 10 s for their retries. Since the runs met different noise, they do not show what leases gain.
5. **On calmer hosts a generated day scored 46 ms,** and both generated days met their means. They had three fifths and two thirds of the reference day's requests, and their power was cut late, at a quiet time.
   That failover counts in their scores. The 158 ms at `session` are America's reads, which were not traced.
6. **The bare container collapsed in Asia's first peak,** while its host withheld 17 to 45%: 238,482 requests had no answer. Its p99 excess on the other continents was at most 9 ms.

**Tried, and not kept.** Three moves went to a site with 9 to 12% of the demand, apparently because the busy continent's host looked noisy.
The planner prices such a host at two to four times what it has really added to the mean. The commit "placement: price a noisy host by what it has added to the mean" used the fitted price.
On 25 simulated days from seed 60001, with `-noisy -by-load`, the mean went from 66.6 to 66.9 ms and the writes' p99 from 160 to 181. On the other hosts the mean fell by 0.7 ms. So the high price stays.

**What to try next:** a shorter wait before a refused write is retried, and less CPU for each request at the primary, which is what leaves it no room when its host takes a third.
