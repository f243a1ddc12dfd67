# The development cluster

Figures are from one shared 32-core virtual machine, at load averages from 5 to 60, so they are on the high side.

## The network

A TCP relay in user space needs nothing of the kernel, and can count bytes and stall one direction. It does
not model loss or congestion control, and a stalled connection's keep-alives are still answered.

Go's timers wait in epoll, which counts whole milliseconds. Lateness on a one-way delay of 2.5 ms, the two
ends included (`go test -bench DelayError ./internal/devcluster/relay`):

| Timer | Median | p99 |
|---|---|---|
| `time.Sleep` | 0.90 ms | 1.3 ms |
| **one timerfd and a heap** | **0.19–0.26 ms** | 0.5–2.1 ms, with the machine's load |

One connection carries 125 MB/s over 1 Gbit/s with 200 ms each way (`-bench LongFatLink`).

CPU was worse than guessed. 6,000 small writes a second took 1.46 cores, the sender, its pacing and the receiver
included (`-bench PacedWrites`), and the supervisor alone took 0.8 of a core for 4,900 writes a second under a
real load. The profile was system calls and thread wake-ups; fewer processors (`-cpu 1,2,4`) helped little. Raw
system calls, which do not wake Go's monitor thread, and at most one timer expiry in 250 µs brought the
benchmark to 0.94 cores. The supervisor then took 0.4 of a core for the same 4,900 writes a second, though on a
less busy machine. The 250 µs became 100 when it showed in the waits of forwarded reads ([readers.md](readers.md)).

Busy connections take turns on a link, a millisecond at most. With turns alone a commit would wait behind
every stream of a bulk copy, so a connection below its even share goes first.

Each connection costs the supervisor two descriptors. A full mesh of 70 nodes will need several times ten
thousand (an estimate); nothing larger than six nodes has been run.

### Who is dialing

The relay knows a node by its source address. We assumed the same of etcd, whose transport has a `LocalAddr`.
But the embedded server overwrites it, and will infer only an address that is not loopback: no cluster with
three members of the catalog ever came up. The supervisor now finds the member that owns the socket.

### Ports

A port that is merely found free can be taken by another cluster while its node is down. The supervisor binds
each and never listens, which keeps it out of the kernel's hands and still lets the node listen on it.

## Disks

Formatting and mounting 24 GiB takes 25 ms (`go test -bench Format ./internal/devcluster/loopdisk`).
Median and p99 of a 1,000-byte write and `fdatasync`, in ms, from a throw-away script:

| | Appending | Overwriting |
|---|---|---|
| the host's ext4 | 0.48, 1.5 | 0.34, 0.8 |
| **loop, direct I/O** | **2.87, 9.2** | **0.86, 3.3** |
| loop, buffered | 2.52, 4.5 | 0.70, 1.5 |
| loop, buffered, flushes ignored | 0.53, 1.9 | 0.08, 0.2 |

Ignoring flushes would make commits cheaper than on any real disk. Direct I/O is a little slower than buffered,
and was chosen because it does not cache every copy of a large service twice. A sync here costs two to six
times the host's, which benchmarks on this cluster should keep in mind.

Every node has a mount namespace, and so a copy of every disk that was mounted when it started. Unmounting on
the host does not reach those; removing the mount point does. The loop device holds a `flock` on the image, so
getting that lock proves that the device is gone. Both work from files alone, which is how `down` clears up
after a killed supervisor.

A failing disk is the image marked immutable: the loop device then fails writes, while the page cache above it
still takes them, as on real hardware. Only ext4 checks that flag on each write; on other hosts the filesystem
is shut down instead.

`power-off` unplugs the node from the relay and freezes it before its disk stops. In any other order it could
report the disk's errors to a peer or a client, which a machine without power cannot.

## Coming up

The default six sites are ready in about 1.5 s. The catalog's links have no delay until then, because founding it
and joining it take many round trips. Links between nodes have theirs from the start, so that the first deploy
sees true distances.

## A lossy cluster broke the machine's browsers

A test in Chromium failed with `ERR_NETWORK_CHANGED` while other tests ran clusters that lose packets. The kernel gave each
of their TUN devices an IPv6 address, and Chromium aborts its requests at any change of addresses. The devices now have none
(`TestATunnelGivesTheMachineNoNewAddress`).
