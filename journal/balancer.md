# One balancer for reads

The rules are in the comments of `internal/gateway/balance`, and what users see in [docs/reference/http.md](../docs/reference/http.md#overload).

## The problem

On a busy host, `session` reads waited for up to 13 s while 40% of the cores were idle. In five traced runs, 95 to 97% of the slow reads' time lay between attempts.
Four mechanisms chose a read's member, and none knew what a member could take: detours after a refusal, credits for linearizable reads, an average of each queue, and one window for all reads.

1. Once the primary's writes queued for 50 ms, a copy's own queue was ignored, so all reads went there.
2. The copy served 3,500 a second of 4,800, and what it refused could go nowhere else.
3. Those refusals shrank the window, which then kept reads from the idle reader too.
4. `Retry-After` was up to 10 s.

## Patches that failed

These ran at eb61d048, with the primary frozen for 47% of 24 s and a copy of four cores. Like runs differed widely.

| | Refused reads | Refused writes |
|---|---|---|
| As it was | 88,595; 0; 90,717 | 3,593; 0; 6,741 |
| Always count the copy's queue | 0; 60,223 | 0; 12,047 |
| A read that a copy refuses goes to the primary | 6,977 | 5,047 |
| A hedge to the primary after 100 ms | 66,192 | 33,676 |

Each moves all reads or none, on an average that is half a second old. The hedge also doubles the work just when there is no room for it.

## The design

| Choice | Why |
|---|---|
| The expected wait is the measured one, scaled by the reads in flight now over those in flight then. | Each read that is sent counts at once, so a share moves and nothing swings. Counting only reads in flight would punish distance, since a far copy has many on the wire. |
| The gateway measures, and members report nothing new. | A stopped machine reports nothing. It also works beside nodes of the previous release. |
| Silence counts as a wait, after four reads. | An average learns of a stop only when it is over. |
| A sample is the lesser of two waits in a row. | One costly read, or one that waited for its version, must not send the others away. |
| The app's time counts as a wait beyond twice its mean at the quickest member. | A container that is short of CPU has its queue inside the app. A mean over all members would drift up to the slow one's. |
| A hedge needs a slow member, another with room, and a budget. | Choosing alone cannot hold a p99: the reads that are sent in a stop's first 30 ms are 3% of all. Only hedges that come second use the budget, so a stop may hedge hundreds at once. |
| The attempt that comes second is cancelled, and counts as a lower bound. | To let it finish would spend a slow copy's time on answers that nobody needs. |
| A linearizable read gets its index first, and is then balanced like any other. | The copy is chosen again after the trip to the primary, on fresh measurements, and one rule for refusals serves both kinds. |
| The wait that is tolerated at a copy grows with the writes' wait. | The old step at 50 ms was the swing. With none, [reads starved the writes](overload.md#reads-that-starved-the-writes). |

**The window was not deleted.** Writes need it, and it is what makes a refusal cheap and keeps one client from hogging a service. For reads it is now only the last resort:
it hears of a refusal only when every member has been tried, and keeps out nothing while one has room.

**Not built:** sparing the primary only when it is CPU that its writes lack. A gateway cannot tell that, so a primary whose writes wait 150 ms for the app's own lock is also spared a copy's excess.

## What it gains

`BenchmarkSlowCopy` with `-state-mib 32 -length 3s -slow-copy-rate 800`, old (e3939948) and new (892192dc) in turn. Four nodes and the clients had four cores of a busy machine.
The figures are the worst growth of a site's p99 for reads, in ms, against a target of 80. No attempt was refused in any run, and in each calm phase at `session` 100.0% of reads were near.

| The copy | `session`, before | After | `linearizable`, before | After |
|---|---|---|---|---|
| Its reader has a tenth of a core | 91, 177, 105 | 46, 51, 50 | 153 | 51 |
| Its reader stops for 200 ms in each second | 198, 197, 196 | 49, 50, 48 | 127 | 49 |
| Its whole node stops so | 202, 200, 190 | 45, 51, 46 | 2 | 0 |
| Its whole node has a tenth of a core | 272, 239, 199 | 40, 50, 48 | 1 | 0 |

- The last two rows have no clients at the copy's site, whose gateway stops too. So at `linearizable` no read goes to that copy, and they show nothing.
- At 4,500 requests/s the copy's one core was overloaded even while calm, with a p99 of 177 ms at its own gateway. Those runs say nothing about growth.
- Choosing and hedging were not measured apart. Neither the frozen primary of the table above nor [the overloads](overload.md#where-it-stands) have been run again, so only tests show that writes keep their room.
- A read that could be hedged costs a goroutine and a timer. In one pair of runs of `BenchmarkReads` at 2,000 requests/s, the nodes took 11% more CPU and the apps 8% more, and the p99 excess was 7.0 ms against 4.0.
  The machine's other work may explain that. Both runs had 100.00% of reads on the client's continent.

## Wrong at first

- A measurement counted in full for half a second, and faded over the next. A copy at the client's site is worth only 2 ms to a linearizable read, so after each stop it lost all such reads for a second. It served 17% in the model, where it was stopped for 20% of the time.
  A wait that drains while the member is left alone made that 59%.
- To prefer a copy at the same site, the primary was given a false distance of 3 ms. Its true round trip then looked like a queue, so it was sent no hedges, and the model's p99 was 211 ms in place of 83.
