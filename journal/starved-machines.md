# Machines that are short of CPU

## The problem

When its host withheld a fifth of its processors, a primary [refused four writes in five](main-job.md#after-the-work-on-reads-writes-and-moves)
while the reader beside it answered 3,100 reads a second. A copy 78 ms away could have taken those.

The balancer saw neither sign that it looks for. A read takes two or three turns on a processor, so reads stayed quicker than the
trip to the far copy. A commit takes dozens, and it was there that writes waited: in one run they spent 228 ms on their commit
and 20 in the queue, which is all that the balancer counted. By the time that they queued, the primary was refusing them.

## Which signal

`BenchmarkStarved` with `-starved-nodes 1 -cores 2`, on six cores of a busy machine, one run each. The processors were this busy:

| | 45% | 75% | 92% | Overloaded | |
|---|---|---|---|---|---|
| Share of arriving requests that find a run queue | 0.06 | 0.3–0.5 | 0.7 | 0.95 | It counts a host's stalls in full, and so sent a quarter of the reads across the ocean for no gain. Requests that come in bursts would always find a queue. |
| Share of a timer's ticks that find one | | 0.3 | 0.3–0.5 | 0.65 | Too narrow a range to steer by. |
| **Mean run queue for each processor, by a timer** | | 1–2 | 2–3 | 7–12 | Kept. |

Two others were rejected without a trial. The kernel's idle time shows nothing of a CPU quota or of a frozen guest: it was 25% in an overload.
And a thread at idle priority, whose lateness would show any shortage, could hold up Go's whole runtime.

## The rule

Each response reports its node's run queue. The balancer adds a toll to that member's distance, which grows with the square of the queue
beyond one, and is twice as high at the primary. Each read pays a random part of it, so that a share moves and nothing swings. A near voter
that is short of CPU sheds its reads in the same way, and so do the readers of other services on the machine.

## What it gains

`BenchmarkStarved` with `-state-mib 128 -length 9s`, before and after in turn, three runs each, on a quiet machine of 32 cores that ran two
clusters at once. In the first run of "before" its processors waited 36 s for their host, and in the others 2 to 4. No request went unanswered in any.

| The primary's machine, and requests/s | | Writes' median excess, ms | Their p99 | Refused attempts | Reads sent across the ocean, % |
|---|---|---|---|---|---|
| 2 cores less 30%, 3,000 | before | 943, 259, 362 | 7,730, 489, 738 | 1,429, 0, 0 | 70, 51, 54 |
| | after | 212, 174, 157 | 543, 412, 335 | 0, 0, 0 | 65, 66, 59 |
| The same, 4,000 | before | 1,132, 945, 477 | 12,301, 9,835, 8,116 | 6,949, 3,606, 3,377 | 70, 75, 70 |
| | after | 257, 872, 621 | 1,489, 8,310, 898 | 600, 3,379, 0 | 89, 95, 93 |
| 5 cores less 30%, 6,000 | before | 334, 166, 214 | 17,382, 308, 413 | 7,663, 0, 0 | 56, 22, 38 |
| | after | 170, 105, 103 | 403, 371, 265 | 0, 0, 0 | 84, 75, 62 |
| The same, 8,000 | before | 1,011, 319, 664 | 13,296, 10,863, 10,067 | 20,093, 13,316, 6,981 | 69, 50, 60 |
| | after | 274, 380, 281 | 9,719, 10,100, 9,069 | 8,569, 10,384, 7,977 | 97, 93, 86 |
| 5 cores less 10%, a near copy, 5,000 | before | 34, 22, 26 | 251, 145, 162 | 0, 0, 0 | 0, 0, 0 |
| | after | 27, 22, 24 | 110, 127, 120 | 0, 0, 0 | 0, 0, 0 |
| The same, 7,500 | before | 190, 52, 63 | 3,036, 118, 128 | 1,787, 0, 0 | 1, 0, 0 |
| | after | 60, 47, 43 | 125, 115, 108 | 0, 0, 0 | 3, 0, 0 |

Every host withheld that share. The last four rows are at `linearizable`, and the others at `session`. With five cores each site had one node, so the primary's own gateway took half of all requests.

**With 10% withheld, the writes' p99 of 108 to 127 ms misses the target of 100.** And once all reads have left, the machine still forwards those that its own clients send.

## Beyond what the writes alone allow

With two cores less 30%, the load went from 3,000 requests/s to 6,000 for 12 s, and back, in one run at each level on a busy machine. Over nine tenths of the reads left.
The clients' retries did not keep the overload going: refusals ended within 12 s at `session`, and 18 s at `linearizable`, where 20 requests were never answered.

- **Refusing reads at the primary's gateway was not built.** Forwarding a read costs far less than a write does, so many would be refused for each write that was spared.
- **A bound on the runnable requests was not built either.** It would save no CPU, and the reads that it held back can go elsewhere.
- **As many threads as cores,** in place of six, saved a tenth of the node's CPU at 3,300 requests/s. But writes' median excess was 98, 148, 131 and 646 ms, against 83, 123, 231 and 141 in turn.
