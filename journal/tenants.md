# Tenants who do not trust each other

[docs/reference/security.md](../docs/reference/security.md) says what holds. Figures are from one virtual machine with 8 cores and hybrid cgroups.

## Who may call what

A route is a handler *and* its audience, in one value, so a route without one does not compile.
`TestNoRouteGivesAwayAnotherTenant` walks that table with a stranger's token, and so covers routes that are yet to be written.

**A name never changes hands.** The first design freed a name at `delete`. But ownership is checked against a mirror that may be
behind, and the work is then done by name; events and metrics are kept by name; and old links lead to it. Each needed a guard
of its own. Keeping the tenant in the tombstone removes all of them. The price is that names run out, so a tenant may use
ten for each service that it may have.

## User namespaces

| Option | |
|---|---|
| Change the owners of a copy of the image | Rejected on paper: a copy for each container. |
| Translate IDs in the FUSE server | Rejected on paper. It would work from Linux 5.19, but a mount would have to know its containers' IDs before they exist. |
| **Map the owners of both mounts** | Chosen. No code of ours sees a host's ID. It needs Linux 6.12. |

A mapped mount needs a user namespace to copy the mapping from. Go makes one only by a full `fork`, which for a node means its
whole address space, at every start. Ten lines of C make it with `CLONE_VM`. That cost was reasoned from Go's source, not measured.

A start takes 25.0–25.7 ms, against 25.3–27.5 ms before
(`go test -tags seccomp -bench Start -benchtime 100x ./internal/container`, three runs each, alternating).
Quaystall's highest write rate was 2,077, 2,346 and 2,484/s at c7fbaa9, with these namespaces, the limits and the fair pools, against 2,240,
2,250 and 2,403/s at 9240db3, without (`-bench 'Capacity$' -bare=false -state-mib 256 -length 12s`, alternating). That is no difference
that these runs could show. `make test-examples` passed unchanged, PostgreSQL and PHP included.

## Bounding what an app writes

| For the root and `/tmp` | |
|---|---|
| Project quotas | Rejected on paper: they need a filesystem made for them. |
| Measure, and kill | Rejected on paper: one `fallocate` outruns any watcher, and a deleted file that is still open is hard to find. |
| A loop disk | Used for `scratch` only, which may be gigabytes. A blank filesystem of each size is remembered, so only the first start runs `mkfs`. |
| **tmpfs** | Chosen. An app that needs a large `/tmp` must now say so, with `scratch` or `resources.memory`. |

**`ENOSPC` under the writeback cache** had been written off, since the app's `write` has succeeded before the server hears of it.
But the kernel begins each `write` by refreshing the file's attributes if they have expired, and hands any error to the app.
So a full mount expires them, and refuses the refresh. Reads past the end refresh too, so the server looks in `/proc` at which
call is asking. Nothing is added to the path of a mount that has room, but one look at the free space for every 256 KiB.

*A wrong guess.* At first every app on a nearly full node was told. A bystander then answered 500, which was saved as its request's
answer, when a moment later another node would have taken the write. Now only an app that has grown by 32 MiB since its
writes were first refused is told.

## Limits on cgroup v2

The controllers of our machines are bound to v1, so `internal/container`'s tests were run in QEMU with nothing but v2, in a delegated
group. On Debian's Linux 6.12 all pass, those of memory, processes and CPU included. On its 6.1 all pass but the one that demands a user
namespace, which is the fallback working. The mount's `ENOSPC` works on both. No whole cluster has run on v2.

## A tenant's share of a node

Each container had limits, and nothing bounded their sum. [docs/reference/security.md](../docs/reference/security.md#a-tenants-share-of-a-node) has the rules. The figures here are from a shared machine with 32 cores and hybrid cgroups.
The files of v2's controllers are read by the same code, but no machine with them was at hand.

**Memory.** A control group for each tenant keeps the kernel's search for a victim within the tenant that ran out. Several tenants can still fill the group above them, and there the kernel takes the largest process.

| For several tenants | |
|---|---|
| Limits that add up to the whole | Rejected on paper. A hundred tenants on 16 GiB would get 80 MiB each, however little the others used. |
| Raise `oom_score_adj` for the tenant with the most | Rejected on paper. It takes a write for every process, a fork can outrun it, and the tenant is told nothing. |
| **Stop the largest container of the tenant with the most, before the kernel must** | Chosen, as the kubelet evicts. The kernel's limit is one tenant's share above that mark, so no one tenant can reach it between two looks. |

**Sockets.** Only v1 can limit a group's socket memory, so the same watcher does it on both versions. *A wrong guess:* that the group's counter would be enough. The kernel charges a connection only
when it is accepted. Fifty that were filled, reset and never accepted held 123 MiB of the pool and nothing in their group, and being closed they are in no table of sockets either. Only their listener's
queue shows them. So a tenant's receive buffers are bounded, and each place in that queue counts as a full one. Listing a container's listeners takes 0.2 ms
(`go test -tags seccomp -run - -bench MeasuringSockets ./internal/container`), and is done only while the machine's pool holds more than one tenant's share. That count lags by up to 1 MiB for each core,
which made a test with a share of 4 MiB fail until it was allowed for.

A watcher is late by its nature, and a stopped app is started again. So a tenant that is found far past its share is barred for a minute. One that creeps past it has done no harm, and loses only one container.

**The heap.** Telling the app `ENOSPC` would be gentler than stopping a copy, but only a primary can refuse a write, and a tenant's backups can gather at one node from primaries at many.
A stopped copy goes on counting as what it held, or it would be opened and stopped again every few seconds.

## What no control group counts

**Sockets.** Tenants have a list of allowed kinds, since each further one would need its own account. Netlink stays for `NETLINK_ROUTE`, without which Go and Node cannot list interfaces.
The table that shows its queues is a walk through all of the machine's netlink sockets, which an attacker can make long. So each socket counts as the most that it can hold, and `SO_SNDBUF` does nothing, which bounds that.
Reading the count takes 33 µs for each container at each look (`go test -tags seccomp -run - -bench CountingNetlink ./internal/container`).

**Pinned pages.** These are now [prevented](bugs/a-tenant-pinned-its-neighbours-pages.md). At first, denying `splice`, `vmsplice` and `tee` was rejected on paper. `sendfile` into a pipe pins the same pages, a filter cannot see what a descriptor is, and nginx fails a request if `sendfile` does.
So the pages must be the tenant's own. The node drops its cache of an image when a tenant first runs it, and reads it with `O_DIRECT` from then on. That start reads from the disk, even in a failover, which has not been timed.
A tenant's group also stays for as long as files are cached in it, or its next container could pin what the last one had read.

*A wrong guess:* that this would change nothing else. A hog's own program could now be dropped from the cache, so the kernel read it again without end for a minute or more before it killed anything, and `TestAHostileAppHarmsOnlyItself` failed in one run of two.
The watcher now stops a container that thrashes (`TestAnAppThatThrashesIsToldThatItIsOutOfMemory`).

| For scratch | |
|---|---|
| Allocate each disk in full | Rejected on paper. The default is 10 GiB for each container, so a few services would take a node's disk and leave it empty. |
| Give each a part of what its tenant has left | Rejected on paper. An app's room would depend on the order of starts, and many tenants would still overcommit. |
| **Stop the container with the most** | Chosen, as for memory. Cached writes count before they reach the disk, and are dropped with it. Scratch may vanish at any start, so no promise is broken. |

**Volumes** cannot be taken back. To show a large tenant less free space uses every step that a full disk already has, at primaries and backups alike.

## The way out

| Option | |
|---|---|
| A veth pair, NAT and the host's firewall | Rejected on paper. It needs addresses, forwarding and rules that Docker or a reload can undo, and a missing rule fails open. |
| A network stack in the node | Rejected on paper: a large dependency for the sake of UDP. |
| **Divert TCP inside the container's namespace, and connect for it** | Chosen. It touches nothing of the host's, and fails closed. The app's `connect` succeeds before the node's, so a refusal is a reset. |

## Fair shares

Pools use the rule by which switches share buffers, and cost 200 ns to take and give (`-bench . ./internal/fair`, on a busy machine).

*A wrong guess.* The rule leaves room for a newcomer if holders grow together. One after another, each takes 4/5 of what is left, so eight
services of one tenant took all of a gateway's requests. The rule is now applied to the tenant, and again to the service within the tenant's room.
With a factor of four at both levels a lone service would get 64% of a pool. With eight it gets 79%, as before, and a tenant leaves a ninth.

A client's progress is judged by the writes to it. The kernel's send buffer hid a steady 64 KiB/s for long enough to look like a stall, so
`TCP_NOTSENT_LOWAT` now keeps the unsent part to 64 KiB, at one system call for each connection. Over loopback 2 GiB took 0.56 and 0.73 s
without it, and 0.74 and 0.71 s with it, on a busy machine. It was not timed on a long link.

A link's calls are sorted by service only when it is congested.

The queue to a peer had taken turns by message. On a busy link, a service of 1 MB messages would have held one of small commits to
one for each of its own. That was found by reading. It now takes turns by bytes.

**The log was the one that mattered.** Quaystall at 1,000 requests/s, beside a tenant with the default terms on the same three nodes,
all on the one machine. Waits are in ms, one run each, and a write's includes a round trip of 10:

| The neighbour | Writes, p50 | p99 | Reads, p50 | p99 | The node's own cores |
|---|---|---|---|---|---|
| none, before and after | 14.9, 15.4 | 24.3, 26.9 | 0.9 | 2.5, 2.7 | 1.0 |
| burns CPU | 15.4 | 26.5 | 1.0 | 4.0 | 0.9 |
| floods its log | 14.8 | 25.5 | 0.9 | 2.4 | 1.0 |
| is a fork bomb | 15.9 | 31.6 | 1.0 | 6.1 | 0.9 |
| hoards memory, once | 14.6 | 24.6 | 0.8 | 2.4 | 0.9 |
| fills `/tmp`, over and over | 14.9 | 26.0 | 0.9 | 3.1 | 1.0 |
| writes random bytes to its state | **78.6** | **188.5** | **9.5** | **86.2** | 2.7 |
| the same, paced | 14.7 | 28.4 | 0.9 | 3.1 | 1.1 |
| CPU, log, `/tmp` and state, paced | 15.3 | 39.8 | 1.0 | 7.1 | 1.2 |

(`make bench-neighbour BENCHFLAGS='-neighbour-rate 1000 -length 12s'`; the
paced rows are from a later run of 20 s.) A container's limits do nothing about the work that it causes in its nodes. So a service's
entries are now paced while its neighbours are busy. A fixed rate for each tenant was the alternative, and would have slowed a
service that has its node to itself. Only 8 MiB/s was tried. The medians are now within 10%, and **the tails are not**.
An earlier run with 1,200 writes/s overloaded the machine with no neighbour at all, and shows nothing.

## A caller known by a cookie

Leaving cookies out let anyone who knew a key and a request have another's answer. Taking them in refuses an honest retry whose cookies
have changed. The first is silent and the second is not, so cookies are now in, and `cookie:NAME` narrows them.

## Not solved

- Shares of links and of the log are by service, so a tenant with many gets many.
- A flood is paced by what its primary's node sees. A neighbour that shares only a backup's node is not noticed.
- When something outside Driftwell fills every disk to the last byte, an app's `DELETE` requests are still refused, since its
  log cannot grow. `driftwell delete --force` frees room. A file of ballast was considered and left: whatever filled the disk would take that too.
