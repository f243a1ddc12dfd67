# Measuring 0.3.0

[docs/performance.md](../docs/performance.md) has the figures and their commands. This entry has the runs that it leaves out, and what the measurements say of each miss.
Capacity ran at 5ac0df34, and reads, moves and 12,000 requests/s at 2d99cc52, with the development cluster's archive on, except for the crowd.
The rest, and the better run of each kind of linearizable reads, ran at 8dd8d999, where Quaystall had an archive only in that benchmark of its own.
The previous release is eb61d048, and took turns with them.
No run's checker reported a broken promise.

## Runs on a starved host

The machine ran nothing else, but for a quarter of an hour its processors waited for the host's: on average, up to 7.5 of them at any moment.
A run whose generator is over 2 ms late at p99 says nothing about waits.

| Run | The generator's lateness | Result |
|---|---|---|
| 12,000 requests/s, eb61d048 | 6.8 ms; 3.0 s | writes' p99 excess of 5.0 s; overloaded |
| The same, 0.3.0 | 3.4 s | overloaded |
| 16,000 requests/s, both releases | 0.4 and 1.4 s | overloaded |
| 20,000 requests/s: the bare app, 0.3.0, and 0.3.0 with 5% writes | 0.3, 2.6 and 1.0 s | all overloaded |
| Linearizable reads | 16 ms; 316 ms | medians of 37 and 106 ms |
| With leases | 4.6 ms; 1.4 s | a median of 8.7 ms and a p99 of 28; overloaded |
| Browsers' reads | not recorded | overloaded, and 62% near |

The page's runs with browsers, and its worse runs of linearizable reads, came at the end of that spell, with 1 to 3 processors waiting.
On a calm host the medians were 2.1 ms, and 2.9 with leases, and both p99s met their target. Leases double the number of nodes on the machine. Why their median is higher was not traced.
A second spell, with 6 processors waiting, fell on the benchmark of crashes.

## The peak at 8 GiB

At first 0.3.0 looked far worse than eb61d048. These are writes' times in ms, in the order of the runs:

| | Excess: median, p99 | p99 in the queue | p99 in the app | Cut and commit, with the 10 ms round trip: median, p99 |
|---|---|---|---|---|
| eb61d048 | 11.8, 34 | 13 | 11 | 18.6, 36 |
| 0.3.0, with an archive | 17.5, 1,209 | 871 | 31 | 21.3, 991 |
| eb61d048 | 18.1, 363 | 227 | 24 | 22.4, 198 |
| 0.3.0, with an archive | 564, unanswered | 786 | 69 | 45.4, 619 |
| eb61d048 | 14.5, 82 | 14 | 11 | 20.6, 85 |
| 0.3.0, with an archive, on the starved host | overloaded | 2,158 | 406 | 295, 1,396 |
| **On a second machine, without an archive** | | | | |
| 0.3.0 | 12.0, 378 | 315 | 19 | 18.1, 220 |
| eb61d048 | 20.2, 133 | 16 | 12 | 25.3, 138 |
| 0.3.0 | 12.1, 138 | 9 | 9 | 18.6, 143 |
| eb61d048 | 18.2, 114 | 15 | 12 | 23.8, 119 |
| 0.3.0 | 11.2, 92 | 8 | 9 | 18.0, 98 |

The first comparison was not like for like. A development cluster now archives by default, to the disk that its nodes share, and the load begins just after the import,
when the first base of 8 GiB is due. Without the archive the overload did not recur. The machine changed too, so that is a likely cause and not a proven one.
The archive's own benchmark points the same way: its writes' p99 wait was 726 ms on the second machine, just after the base. The benchmarks should get a flag for the archive, and wait for the base.

Without it, the miss is still in the cut and the commit: they take 8 of the median's 12 ms, and in two runs of three nearly all of the p99. `Server-Timing` does not tell those two apart.
The tail comes in bursts, between which the p99 of 2 s is 20 to 40 ms. I suspect syncs on the one disk that all copies share, and did not measure them.
The primary's node takes 9% less CPU than eb61d048's, and a backup's node the same, while they make twice as many cuts: 278 a second against 134.

## The day in three minutes

The mean misses on network time alone, which is 0.29 and 0.65 of the bare app's wait. The primary moved when a continent had sent 51 to 54% of recent requests,
7 to 10 s after the demand had crossed over. That is a sixth of each continent's turn in so short a day.
Asia's writes set all three scores, and no stretch had more slow ones than the first 5 s, when a cold service meets the peak at once.
A write's median excess was 7.5 to 8.9 ms on every continent. The generator ran 0.8 to 1.7 ms late.

## pgbench

[The earlier explanation](hold-sync.md#speed) was an argument: a commit waits for the flush that is under way, and then for its own.
The benchmark now samples `pg_stat_activity` under 16 clients, and times each statement. Both bear it out.

| | A synchronous standby | `hold: sync` | `hold: output` |
|---|---|---|---|
| The commit's mean | 11.4 ms | 24.8 ms | 14.1 ms |
| The update of a branch, of which there are 20 | 5.7 ms | 12.6 ms | 17.3 ms |
| The other five statements together | 2.1 ms | 5.5 ms | 68.6 ms |
| Clients that wait for the standby (`SyncRep`) | 53% | | |
| For another's flush (`WALWrite`); for their own (`WALSync`) | 2%; less | 47%; 6% | |
| For a row (`transactionid`, `tuple`) | 34% | 28% | 4% |

Six percent of 16 clients is one: a flush is always under way, and half of the clients queue behind it. Rows stay locked twice as long, so the rate halves.

## Files

A transaction that reopens SQLite makes 23 requests to the mount, and takes 2.3 ms against the bare app's 0.7. That is about 70 µs for each request.
A warm small file still costs an open at the mount, and takes 48 µs against 11.

## Not measured

- `node vouch` for 5,000 services had not finished, with its deploys, when the run was ended after 300 s on a starved host.
- 16,000 and 20,000 requests/s ran only on the starved host.
- These were not run: the archive's steady cost to the p99, Litestream at 8 GiB, the highest write rate on 8 cores, etcd, the flash crowd, the swings, 64 GB, LiteFS and instances.
- The baseline, 610bb50, has no benchmark of the peak or of the highest rate.

## The highest write rate

It is 1.48 times the bare app's with fsync, against a target of 2, and no higher than eb61d048's. Medians of three runs:

| | Writes a second | Cuts a second | CPU for a write in µs: app, primary's node, backup's node |
|---|---|---|---|
| Bare, with fsync | 1,998 | | 600 |
| Bare, with syncs off | 5,551 | | |
| eb61d048 | 2,988 | 25 | 492, 1,230, 362 |
| 0.3.0 | 2,948 | 250 | 558, 1,034, 383 |
| 0.3.0 without the write log | 3,081 | 27 | 485, 968, 269 |

I had expected a clearly higher rate without the log. The ranges overlap. Ten times as many cuts and a sixth less CPU in the node both leave the rate where it was, so neither sets it.
SQLite has one writer, whose turn takes 180 µs bare and 340 µs here. What adds the 160 µs was not measured.

## Moves and failovers

- A move between sites 10 ms apart stops writes for 132 to 157 ms, against 70. With a small state and 100 requests/s it took 77 ms, so about half comes with the size and the load.
  The benchmark ran three rounds, and the output of the first was lost. So was that of one of the two runs with a lossy primary.
- After a power loss across an ocean, writes resume in 0.94 s, against 0.64 to 0.69 s between near sites. There the standby is 200 ms away.
  Four requests that were due after the power loss got no response. They were not traced.
