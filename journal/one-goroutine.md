# One thread carries a request

**Problem.** A local read of 400 bytes cost the node 2.5 times what it costs HAProxy, at 3,000 a second. The aim was 1.5 times. **It is missed, at 1.9.**

The roofline is two receives, two sends and one wait. A small proxy in Go that does no more takes 0.7 to 0.9 times HAProxy's CPU. In `perf` of the node, Go's monitor thread had 10%, its scheduler 10%,
and heads 9%. Its threads slept three times for each read, and HAProxy's once.

## All together

One tree with and without these changes, in turn on a quiet machine of 32 cores. The first rows put a node or HAProxy on six cores, before the trivial app that is described below. The last are
`go test ./bench -run - -benchtime 1x -bench 'Peak$' -bare=false -state-mib 64 -length 8s`. In five of its six runs the generator's p99 lateness was 12 to 30 ms, so its waits are rough.

| | Without | With |
|---|---|---|
| A local read at 3,000/s, µs | 265, 250, 250 | 188, 189, 177 |
| over HAProxy | 2.48, 2.45, 2.54 | **1.87, 1.88, 1.92** |
| flat out, in one turn each | 5.1, 5.8, 4.8 | 4.8, 4.5, 5.0 |
| A forwarded read, over two hops of HAProxy | 1.54, 1.52, 1.58 | 1.32, 1.41, 1.37 |
| At the peak: the primary's node, µs a request | 563, 570, 538 | 516, 511, 476 |
| Driftwell over the app | 1.48, 1.50, 1.52 | 1.44, 1.43, 1.40 |
| A read's median wait, ms | 1.5, 1.5, 1.4 | 1.4, 1.4, 1.3 |

What was saved is mostly wake-ups, so a node that is never idle gains little.

## Each change by itself

The app is a trivial Go server, with live readers and `keep_alive`. The node and the app share two cores of a crowded virtual machine, and a generator that spins has a third. Builds take turns for a second each, three to nine times.
Figures are medians of µs of the node's CPU for a read. One build's turns differ by up to a fifth, so compare only within a row.

| Change | Case | Before | After | Sleeps | HAProxy |
|---|---|---|---|---|---|
| The attempt is a coroutine | Local | 274 | 250 | 2.6 → 2.0 | 96 |
| No blocking call checks a reader | Local | 252 | 232 | 2.0 → 1.1 | 94 |
| `httphead` | Local | 229 | 215 | | 109 |
| That, and the shortcut under TLS | HTTPS/1.1 | 215 | 190 | | 88 |
| Larger writes, pooled buffers, one pass over a header | Local; 100 KB | 247; 631 | 246; 613 | | 109; 309 |
| HTTP/2's three frames in one packet (**taken back**) | HTTP/2 | 323 | 320 | | 110 |

### The attempt

A local attempt ran on a worker, so that its request could leave it behind for a hedge, a client that had gone, or a member that hangs. A read with a rival copy, which is most of the main job's, also set a timer of 20 ms.
Go wakes a thread for each hand-off, and for each timer that is its processor's earliest.

| Option | |
|---|---|
| Call the member directly | Nothing could leave a read that hangs in a frozen container or on a hung disk. |
| A timer's goroutine takes over, and cancels the first attempt | The same, unless every wait in the member can be interrupted. Its flushes cannot. |
| **A coroutine** (`notify.Pool.Try`) | Chosen. The thread switches stacks without the scheduler. If the attempt is late, another goroutine yields in its place, which frees the request, and all goes on as before. One timer serves all attempts, and is seldom moved. |

It rests on `iter.Pull` letting any goroutine yield. Two tests fail if a version of Go forbids that. A late attempt costs two more goroutines than it did, and a client's reset over HTTP/2 is noticed up to 250 ms later.

### The check for tampering

After each read the node [flushed the reader's writable files](tampering.md). The call itself is 0.5% of a read. But any call that may block wakes the monitor thread, which then polls every 20 µs.

| Option | |
|---|---|
| Make the call without telling the scheduler | For a dirty file it waits for the node's own FUSE server, which the collector may have stopped to wait for this thread. |
| Compare the file's times | **Wrong guess.** The kernel keeps them only under the writeback cache, which a reader's mount lacks. |
| The write log | It sees only writes through that cache, and takes 16 MiB for each mount. |
| **Read the file's lock, and its cache's marks, in the kernel** | Chosen. They are what `fsync` waits for. The write log's program for peeking reads them, in two calls that cannot block. Unless both are clear, `fsync` follows. |

It begins at a reader's thousandth flush, and only where the write log loads. Before Linux 6.16 FUSE cleared a page's marks before the server had it, so that limit matters.
A review made 6,026 stores through `mmap`, most of them beside a loop of `sync_file_range`, `fadvise` or `syncfs`. None was missed.

### Heads

`httphead` reads one spelling of a head, and declines all others. So it never has to agree with net/http about a doubtful one, and three fuzz tests compare the two on the rest.
fasthttp's types were not used, since all of the gateway takes an `http.Header`.

**net/http's server stays,** for the requests that [the shortcut](shortcut.md) declines, with or without TLS. A server of our own would also need chunks, trailers, `Expect`, upgrades and HTTP/1.0, and make no plain request faster.
Flags are still fields without values. All work on them is about 1% of a read, and bits would need a second wire format until 0.4.0 is gone.

### HTTP/2

net/http sends a response's head, body and end apart. `MSG_MORE` on the first two made 204 packets of 200 responses, but took sockets only from 27% of the node to 24%. A stream whose window was full
could also hold another's frame back for 200 ms. It is in "port: send a small HTTP/2 response in one packet". The profile did show that [lean connections had never run at a gateway](bugs/http2-connections-were-counted-too-low.md).

## What remains

| Share of a local read | |
|---|---|
| 26% | Sends and receives, as for any proxy |
| 19% | Go's scheduler, poller and collector |
| 4% | Reading and writing heads |
| 4% | Peeks, a look at an idle connection, and readings of the boot clock |
| 47% | Hundreds of functions of the gateway, the member and the reader. None has over 2.2%. |

The first two rows alone are about HAProxy's whole cost. So 1.5 times needs the last row cut to less than half, which no single change does: tokens, fair shares, throttles, the balancer, the reader's gate and metrics each take 1 to 3%.
A forwarded request still wakes a thread at each end, where the connection's reader hands it on. For a forwarded write, all of this path is a fifth of the primary's node, and its two sends are 8 points of that.
