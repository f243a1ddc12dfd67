# A node's CPU

**Problem.** At the main job's peak the primary's node took 554 µs a request, against the app's 400, and a follower 105. The aims were 280 and 57, and a local read at 1.5 times HAProxy's CPU.

**All three are missed.** The account below has no large row. What was found saves a primary about 6%, and a follower about 11%.

This is `make bench-together` of one tree without and with this page's changes, at 512 MiB, on four cores of a crowded guest. Each pair ran at the same time. They were not timed on a quiet machine.

| µs a request | Primary | Follower |
|---|---|---|
| 800 reads and 200 writes a second | 718 → 697, 725 → 672, 719 → 679 | 287 → 280, 291 → 284, 273 → 246 |
| 400 writes and few reads | 1,316 → 1,196, 1,325 → 1,181, 1,225 → 1,173, 1,218 → 1,142 | 613 → 532, 570 → 501, 516 → 459, 534 → 476 |
| 120 writes and few reads, at 128 MiB | 2,884 → 2,732 | 969 → 833 |

Only the last two pairs had the scrub as it is now. The primary was so slow that its gateway sent the follower reads, so that reader was seldom unread. In the last pair its moves fell from 13 to 10%.

## The whole account

These are `perf record -g` samples with the kernel's stacks, each counted once, so a column adds up to 100. Three nodes, the app and the clients shared four cores of a crowded guest, at the peak's mix.
Small cuts make the rows for cuts and Raft larger, and full cores make the scheduler's smaller. The peak on a quiet machine has small cuts and idle cores, and was not profiled.

| Percent of the node | Primary, 3,000 requests/s | Primary, 750 | Follower with few reads, 750 |
|---|---|---|---|
| Requests: the port and the gateway | 25 | 17 | |
| the member, the reader, the ledger and the app's client | 13 | 13 | 2 |
| their sends and receives | 11 | 12 | 1 |
| Encoding; decoding | 14 | 11 | 18 |
| Raft, its sockets and its syncs | 6 | 11 | 33 |
| Taking cuts | 6 | 10 | |
| The write log and the mount's requests | 7 | 4 | 1 |
| Moving the live reader | 4 | 5 | 17 |
| The standby | | | 5 |
| Checkpoints and scrubbing | 3 | 1 | 3 |
| Go's scheduler; its monitor thread | 5; 2 | 7; 3 | 9; 3 |
| The collector | 2 | 1 | 1 |
| The rest | 2 | 5 | 7 |

At 3,000 requests a second the primary made 29 system calls for each, and switched threads 3 times. The kernel had 29% of its time.

**The roofline.** HAProxy needs about 100 µs for a request here. A write's search, coding and check need [at least 70 µs](cheaper-deltas.md#the-roofline-is-latency), and its share of a cut's
three wake-ups and sync about 100. With a fifth writes that is 135 µs a request, so 280 is twice the limit. But no row is over a quarter, and the largest is over a hundred functions, of which none has 1%.
To halve the node, every row must be halved.

## What each change gains

`make bench-together` loads two programs at the same time, so that both meet the same noise. The app's own CPU then agrees within 1 or 2%. "Share" is from profiles before and after, and is rougher.

| Change | Gain by itself | What it costs |
|---|---|---|
| **Huge pages** for the dense parts of the heap (`hugepages`) | Primary 775 → 756 µs, follower 318 → 288, at 512 MiB | Up to 3% more memory. The moves take a twentieth of a core for some seconds. |
| **A live reader that nobody reads** moves four times a second, not fifty | Not timed alone. Its share, 17% of such a follower, bounds it. | The next read waits for one larger move, which may drop pages from the reader's cache. |
| **A standby** catches up once a second, unless it was just asked to stand by or the log has fallen silent | Share of a follower: 9 → 5% | A handover that comes over 5 s after the request has up to a second of changes left to store. |
| **The scrub goes in the order of slots,** and reads across free ones | 35% of its samples at the primary, 25% at a follower. A test's scattered file takes one read for 16 blocks or more. | A pass walks the tree up to 16 times. |
| The block cache is a flat table, not maps | Share of `volume` at the primary: 6.9 → 5.6%, partly by huge pages | |
| Contexts that join their parents only for a wait (`notify.LazyContext`) | Share of a local read: 3.3 → 0.9% | Nothing for a request that waits |
| One scan of a head; one BPF call for a file's lock and marks | 5.2 → 3.7%; 2.6 → 1.5% | |
| All that bear on a local read at 3,000/s | 238 → 223 µs, beside HAProxy's 114 | |
| One string for a forwarded header, one signature for a version, fewer wake-ups of a reader's supervisor | Not timed apart | |

Most of a follower's time in `volume` is waiting for memory, and in a guest each miss also walks two page tables. So it gains most from huge pages.
To ask for them for the whole heap gained as much, 649 → 623 and 189 → 167 µs, but took the node from 116 to 200 MB. So only ranges that are resident already are moved.

## What failed

| Attempt | Result |
|---|---|
| A build guided by a profile of the primary at this mix | 897 → 888 µs, while the app went from 569 to 556. No gain, as [before](request-path.md#what-was-tried-and-not-kept). |
| Dialling the app without the net package, in "container: try dialling the app without the net package" | 625 → 625 µs at 2,000 reads a second. Flat out 437 → 400, in ranges that overlap. |
| The scrub in the order of slots, with no reading across gaps | 6.5 → 6.4% of a follower. Each block that had moved still split a read. |
| Asking the disk for its free space every 100 ms while it has plenty | 2% of a follower. Dropped untimed, since one `fallocate` can fill a disk at once. |

**Wrong guess: that the collector and allocations were a large row.** The collector is 1 to 2%, and allocating is 5 or 6, spread over the rows above.

**The hand-offs at the ends of a call** are about 8% of a forwarded read at each end. They were not removed. The connection's reader must go on reading while the call runs, so one goroutine
more must become runnable, and Go wakes a thread for that. A coroutine only exchanges two. If a caller read its own reply, it would have to wake the next caller, and across a real link there always is one.

## The default spec

Without `keep_alive` a local read took 329 µs, against 204 with it. Of the whole, the kernel's handshake is 10%, its close 8, and making and registering the socket 5. Entering the container's network, Go's dialer and the
turn at the listener are 9, of which the attempt above removed too little to see. HAProxy pays as much: without reuse it took 1.7 times its usual CPU, and Driftwell's default spec took 1.7 times that.

| Idea | Why not |
|---|---|
| Dial ahead | The same CPU, and an idle connection holds a server's only worker. |
| Reuse for one client's TLS connection | A CDN or a balancer that encrypts again looks exactly like one client. Nothing proves that there is none, so [the leak](one-clients-connection.md#why-it-was-taken-out) returns. |
| Close with a reset | It saves the node no packet, and many servers log an error for each. |

So only the tenant's word, `keep_alive`, makes that cost go.

## What stands in the way

- **The primary** spends half of its time on requests, and a local read alone costs twice HAProxy's. Less needs a gateway that keeps heads as bytes and has far fewer steps: a rewrite, for at most a quarter of the node.
- **A near voter** must wake three times for each cut. That and decoding are half of what it took, so only fewer cuts or a cheaper format would halve it.
- **Checkpoints** still write about five scattered blocks for each booking. They are 3 to 6% of a follower's CPU, and fewer would need far more memory.
