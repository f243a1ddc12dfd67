# Streams

Of 30 popular self-hosted apps, at least 17 have code for WebSockets or server-sent events, and those got 501. The rule for
answers (I2) extends to them: a byte leaves once a cut that began after it was read has committed. [docs/reference/connections.md](../docs/reference/connections.md)
has the behaviour. This page has the choices. Only those with numbers were built both ways.

## The gate

All bytes that are read between the beginnings of two cuts share one wait in the pipeline, and one confirmation if the cut is empty.
In `TestStreamsShareAWaitAndHoldNoPlace`, a message on each of 96 streams takes at most two confirmations and adds nothing to the log.

A stream reads ahead of its waits. With one wait at a time, a message that came just after another would wait for two commits.

## Recognising one

Nothing is declared, so an answer without a length is buffered until it ends or falls below 1 MiB in a second. A plain limit on
time would have made a stream of every large generated download, and sent it from its reader to the primary.

That needs a read which can time out and go on, and `net/http`'s chunked reader keeps its first error. A goroutine for each read would
have been paid for by every chunked answer of every service. `replica/app` has a decoder of its own instead, fuzzed against the library's.

Only WebSockets are upgraded. Over an arbitrary protocol, such as HTTP/2, a client could send requests that pass by the routes and the ledger.

## Long polls

A poll has sent nothing by which to know it, and looks like a request that queues inside an overloaded app.

- **First version:** remember each path at which a request had waited for a second, and set later ones aside at once. That is a trap. After one
  stall of a second, a busy path is learned and its whole queue enters the app. Each request then takes over a second, so the path is never
  forgotten, and admission stays off for good. `TestAStallDoesNotMakePollsOfAnOverload` has that schedule.
- **Kept:** a poll that ends lets one more in at its path, unless there is an overload, so the number stays level. It grows only while the app answers later requests first or answers
  nothing, and after two such seconds it may keep doubling, unless the app has just started. The price is that a new crowd of polls takes seconds to get in.

A `POST` on a write route is never set aside. A `GET` there is, but [a drain still waits for it](bugs/a-move-cut-a-slow-get-short.md).

## Between nodes

A stream is parked under a ticket, as a large body is, and the gateway attaches to it. That costs its first bytes one more round trip, and leaves
requests as they were. The mesh's streams have windows of 32 MiB, made for copies, which a stalled client would fill. `stream.Link` adds a window of 256 KiB.
That limits one stream to about 1 MiB a second at 250 ms. yamux has such a window, but cannot tell an interruption from an end.

Older nodes reject a request with unknown fields. But the codec already carried header names without values, and HTTP never sends those, so
the new flags travel as such names.

## Sessions

The first idea was a mark that lasts for a time and is renewed. But a client that only listens makes no request by which to renew it, and then reads an
old copy after its next message. The mark therefore has no expiry, and the primary says when it can go. It is a token of incarnation zero,
which an older gateway verifies and ignores. Counting streams for each client would drop marks sooner, at the cost of a set in each token.

## Slow clients

Backpressure and "never stalls the others" conflict in an app that writes to each socket in turn. Closing at the first full buffer would end every
large transfer, so a client that is 4 MiB behind must take 256 KiB in 2 s. Such an app can thus be slowed to 128 KiB a second, and stopped for 2 s at most.

## What it costs

`make bench-streams` keeps 1,000 streams open at the primary's site, and times each message from the sending of its booking. These are medians beyond a
write's floor, from one run each on a quiet machine of 8 cores that also ran the clients and the other nodes. The target is 10 ms.

| | 10 streams hear each of 400 bookings a second | All 1,000 hear each of 10 |
|---|---|---|
| Threads fitted to the node's mean load | 4.9 ms | 29 ms |
| A thread kept for every 256 goroutines of streams, and only blocked writes weighed (**kept**) | not repeated | 19.2 ms: missed |
| The bare app | | 5.3 ms |

An ordinary write's answer is as late as the broadcast, so the gate adds nothing. On a busier machine each message cost the app about 29 µs, the client 27 and the node 40,
of which nearly half is in two reads and a write of its sockets. Probably the cut's goroutines queue behind the thousand that read, and the answer behind the thousand that write.
The first version made that worse, since a burst of 40 ms is over before package `threads` notices it.

With 10,000 idle WebSockets through a far gateway, each took about 45 KB and four goroutines at either node. A move took no longer than with 1,000, and all closed with 1012.

A service without streams pays for one more header name in each request, and for a look at its running requests four times a second.

## What a review found

| Problem | Before | After |
|---|---|---|
| 200 WebSockets sent to an app that read none. Nothing charged or ended them. | 985 MiB of the kernel's memory for TCP, for as long as they stayed | About 130 MiB. Of 1,000 such, 404 stay open. |
| gRPC gave each record of over 32 KiB a buffer of 1 MiB. | The gateway of those 200 grew by 960 MiB | By 100 MiB, with shorter records and less sent |
| Long polls with a body on disk each keep a stream between nodes, of which there were 32,768. | At that many, another service's answer of 300 KiB never came | With 131,072, which is more than a gateway admits, it took 3 ms beside 34,000 |

The limit on a socket's buffer also limits what a distant client can send on one WebSocket, to about 200 KiB for each round trip.
