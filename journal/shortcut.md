# A shortcut past net/http's server

**Problem.** HTTP and Go's scheduler were measured at 388 of the 680 µs that the primary's node spends on a request, against a roofline of 78 to 136. A forwarding
gateway took 350 to 525 µs. The aim was half of each. **It is missed.**

## Where the time goes

These are from one profile of `make bench-cost` at a fifth of the peak, on five shared cores.

| Share of the node | A gateway | The primary |
|---|---|---|
| net/http's server, with its reads and writes | 19% | 3% |
| Go's scheduler | 21% | 8% |
| The gateway's handler, without the call to the peer | 34% | 5% |
| The call to the peer, and its reply | 19% | |
| The member, through to the app and back | | 17% |

**Wrong guess: that a server of our own could halve either.** It can save only part of the first two rows. A gateway's two sends alone take a fifth of its time, since the kernel delivers on the sender's time.

## What was built

- **A request that is plain HTTP/1.1 and arrives in one read is served inside that read.** net/http's parser reads it, and the one handler answers it, so no rule is written twice.
  One epoll for each port notices clients that leave, in place of a goroutine for each request. Two fuzz tests compare the port with net/http's server.
  The first request that is not plain at first gave its connection to the server for good, since the server does not say whether it holds a part of the next. Its deadlines turned out to show that.
- **A connection to the app is made on the caller's thread.** Each had started a goroutine, opened the node's namespace and looked up control groups. What is left is mostly the kernel's connect and close.
- **A hedged attempt at the gateway's own node** has one goroutine, where it had two.

`make bench-hop` compared the program before and after the first and third changes, side by side on five cores of a crowded machine, at 1,000 reads a second:

| µs a read | Before | After |
|---|---|---|
| A forwarding gateway | 300, 287, 300 | 289, 257, 279 |
| The primary behind it | 220, 222, 253 | 234, 217, 239 |
| The primary, through its own gateway | 447, 433, 422 | 412, 395, 388 |

Without `keep_alive`, the second change took the primary's node from 0.87 to 0.82 cores (one run each, `-keep-alive=false`, at a fifth of the peak).

## What was not kept

| | |
|---|---|
| fasthttp | [Measured earlier](cost.md#what-was-tried). It would be a second parser beside net/http's, which would still serve TLS. |
| Goroutines that are kept for later attempts | Growing stacks is 1.5 to 2% of a node, which bounds the gain. The gateway would need a way to end them. They were [built afterwards](request-path.md). |
| The shortcut under TLS | Not built then. It sat beneath the server, where the bytes are still encrypted. It was [built afterwards](one-goroutine.md#heads). |
