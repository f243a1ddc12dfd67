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
| Socket calls that bypass Go's scheduler | 46, 48, 48 | 28, 34, 53 | 1,020, 1,024, 963 | 909, 915, 1,001 | deleted |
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
