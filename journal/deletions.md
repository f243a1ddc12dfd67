# Mechanisms that had to earn their place

Several small mechanisms were added for speed on the evidence of one or two runs, or together with other changes. Each costs every
reader of the code. So each was timed with and without, alternately, three times, and kept only if it won clearly.

Each pair ran on an 8-core virtual machine of its own, which held the whole cluster and its clients, with 4 GiB of state. One
binary served for both, with the mechanism switched off by a temporary patch. The machines' hosts were shared, and it shows: compare
within a row only.

```sh
go test -tags seccomp ./bench -run '^$' -benchtime 1x -bare=false -impatient=false -state-mib 4096 -bench 'Peak$' -peak-reads 1200
```

| Mechanism | Write p99 excess with it, ms | without | Node's CPU for a request with it, µs | without | |
|---|---|---|---|---|---|
| Encoding a large cut before it is sealed | 53, 55, 36 | 59, 35, 33 | 983, 1,036, 949 | 1,021, 927, 932 | deleted |
| Socket calls that bypass Go's scheduler | 46, 48, 48 | 28, 34, 53 | 1,020, 1,024, 963 | 909, 915, 1,001 | deleted, and [restored](cost.md#gos-monitor-thread) for gateways |
| A mutex that spins, in the volume | 81, 194, 265 | 276, 100, 102 | 1,009, 1,012, 1,035 | 980, 1,024, 1,046 | deleted |
| Lending cached blocks to the encoder, in place of copying them | 46, 66, 71 | 76, 70, 53 | 968, 1,015, 956 | 1,058, 973, 924 | deleted |
| Busy polling of `/dev/fuse` | 38, 94, 80 | 61, 76, 55 | 923, 1,041, 1,011 | 996, 1,018, 987 | see below |
| All five | 49, 49, 55 | 52, 58, 63 | 1,055, 1,057, 1,013 | 1,064, 1,080, 1,039 | |

| `-bench 'Capacity$'` | Writes a second with it | without | |
|---|---|---|---|
| The spinning mutex and lent blocks together | 2,668, 2,822, 2,663 | 2,525, 2,231, 2,770 | deleted |
| Busy polling, with `-journal delete` | 913, 953, 219 | 640, 613, 96 | **kept** |

Busy polling is the only clear winner, and only for an app that makes and removes a file for each write.

**The last row of the first table is worse without in all three pairs,** by 3 to 9 ms at p99 and 1 to 3% of CPU. That is less than the spread
between two runs of one binary in most other rows, but it may be a real price for some 500 lines.

## Fitting the threads to the load

`internal/threads` was switched while a cluster of twelve nodes ran the main job's peak on 32 cores, three times each way in each run.

| Cores of the primary's node, medians | 32 threads, as without it | 8, its old floor | Fitted, down to 2 |
|---|---|---|---|
| `session` | 3.01 | 2.88 | |
| `session`, another run | 3.03 | 2.81 | 2.52 |
| `linearizable` | 3.66 | 3.36 | |

It wins in all three, so it is **kept**, and its floor is lower. [cost.md](cost.md) has the rest. At 8 GiB it saved 0.15 to 0.2 core, at no clear price in [the tail](tail.md).

## gRPC between nodes

`peer` uses gRPC only for streams of bytes: full copies and large bodies. A throw-away benchmark sent the same bytes over loopback through a stream, and through
a new TLS connection for each, alternately. CPU is both ends'.

| | gRPC | gRPC with pooled buffers | A TLS connection for each stream |
|---|---|---|---|
| 2 GiB, seconds of CPU | 10.9, 10.9, 11.0 | 6.8, 6.8 | 3.6, 3.4, 3.4 |
| 512 KiB, ms of CPU | 3.4, 4.0, 3.7 | 2.2, 2.3 | 5.8, 6.0, 5.3 |
| 512 KiB, ms until the end | 1.7, 1.9, 1.8 | 1.1, 1.1 | 4.3, 4.4, 3.9 |

The middle column is from another machine, where plain TLS took 3.7 to 3.8 s and 5.9 ms.

gRPC loses for bulk and wins for short streams, where a new connection would also add two round trips and TCP's slow start to every large body. It is **kept**,
because a node of ee1446f can fetch or serve a copy in no other way. To be upgraded one node at a time, a cluster would need both for a release, which is more code and not less.
etcd links gRPC in any case. A third of its cost was ours, from allocating every frame at both ends, and that is gone.
