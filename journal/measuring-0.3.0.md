# Measuring 0.3.0

[docs/performance.md](../docs/performance.md) has the figures and their commands. This entry has the runs that it leaves out, and what the measurements say of each miss.
Capacity ran at 5ac0df34, and reads, moves and 12,000 requests/s at 2d99cc52. The previous release is eb61d048, and took turns with them.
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

The runs of reads that the page does give came at the end of that spell, with 1 to 3 processors waiting. So they cannot tell whether the code or the host
misses 2 and 8 ms. At 649532d4, with 64 MiB, the same benchmark gave 1.9 and 6.1. Leases double the number of nodes on the machine. Why their median is higher was not traced.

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
