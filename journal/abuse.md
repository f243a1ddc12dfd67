# Bounding what an input costs

A review found thirteen ways for a tenant, a stranger or a revoked machine to harm others. Most were one mistake: an input's size
had a bound, and the work or memory that it caused had none. [test/input-bounds.md](../test/input-bounds.md)
now lists every input, and `testkit.Cost` lets a fuzz test bound CPU time and allocation for each one.

Making that list showed more of the kind. A name from a tar header kept the whole header, up to a megabyte, alive in the volume. A GNU
sparse entry stood for a terabyte of reading. Repeated whiteouts made an unpack quadratic. Empty directories took disk and inodes that
no limit counted. Valid specs of 256 KiB could fill etcd as well as a long digest could. `list` and `/metrics` unpacked other tenants' records.

These choices were made by reasoning, and the options were not timed against each other.

**A body that the app leaves unread.** Closing the connection afterwards is too late, since the app has by then run the hidden request.
It must be told `Connection: close` beforehand. Saying so with every body is the simplest, but costs each write a new connection.
Keeping connections by client address does the same once there are many clients. So it is said when the body could hold a request line, and
always once an app has failed to parse the request after a body. An app that closes with bytes unread makes the kernel reset the connection
and drop the end of the answer. Such a write ends in doubt, and the app goes on.

**The ledger.** Dropping the oldest answers keeps writes going, but lets one client wipe everybody's. Refusing to save a heavy client's answers
hurts an honest one, whose newest answers are the ones that a failover needs. So a client's answers past a quarter of the budget go to a second
series of segments, which is dropped first. A ledger that has never used it has the header that it always had.

**Scattered blocks.** A separate limit on the trie's memory would refuse writes that the kernel has already accepted, which fails the mount.
Counting the excess against the quota uses the path that already says `ENOSPC` in time. Ordinary files are charged nothing more.

**Revocations.** A tenant's token went to whichever node answered first. Short-lived certificates would bound the exposure, but would make
the cluster depend on wall clocks and on a signer being up. Clients ask several nodes first instead, without a token. It costs one round trip
for each command, and two seconds when most of the endpoints are silent.

**What a second review found.** Each has a test that failed first.

- The call that asks for revocations has no token, so strangers at seven addresses could fill the pool for such calls and stop every command.
  A fair share by address does not stand up to many addresses. A call past its share now gets in, and ends the oldest such call (`fair.WaitList`).
- After a handler has returned, the server still waits for its client, and no share counted that. Stalled bodies for an unknown host filled
  the gateway's listener, HTTP/2 streams with a closed window stayed for ever, and each at the admin port could buffer 16 MiB.
- Python's `http.server` answers a stray line with no head, or not at all, which the tests' stand-in did not. So the sign that an app misreads
  bodies was never seen, and a stranger could put others' writes in doubt again and again. The tests now run Python itself.
- A table of keys counts in full while it is empty, so one client could still fill the ledger by leaving a few empty.
- The paths in a listing of a container's root, and in the log of a reader's changes, took heap that nobody was charged for.

**Stalled clients.** A third review found three more paths on which a connection stalled while it counted as busy: `OPTIONS *`, an unknown
`Expect`, and the flush of a refusal. A deadline for each would have left the next such path open, and a client that sends a byte now and then passes
any deadline. So the default was turned round. A connection waits for its client, and may be shed, unless a handler says that it is being served. `fair.Crowd`
chooses whom to shed by bytes moved and by address. It compares a sample of 256, because a sorted list would need a lock for every read.
At first a newcomer ranked below clients at its address that had only finished a handshake, so behind a load balancer it was the next to go. It now gets a head start.
Stalled bodies and answers also counted against their service's share of the gateway, so they could get its other clients refused with the port half empty.
Now a request counts there only while it is delivered, and the bodies that wait for clients are a crowd of their own, weighed in bytes.

A count of connections bounds no memory: the systemd unit allows half a million, and a head of tiny fields takes twenty times its length once parsed.
So connections are weighed by their heads too. The peers' port had no bound on handshakes at all, and uses the same crowd.

**Images.** A count at each node would be simplest, but a tenant could send to every node, and a member fetches from all of them. Sizes in each service's record would
let deploys at two nodes take the same room. So the tenant's own record lists its images, and is changed by compare-and-swap before an image is installed. An entry
is dropped when the next image comes, so deletes and failed deploys need no clearing up. No command removes an old release's image, so a limit alone would in the end
have stopped an honest tenant's deploys. Past half of the room, releases therefore give up older images.

**Old data.** The new limits are in `spec.Parse`, admission and `Store.PutWithin`, which only new input passes. Stored specs, and images that
pass between nodes, do not meet them. A rollback or a restore is new input.

## The heap of all of a tenant's services

Files, names and block lists take up to a twentieth of `resources.disk` in the node's own memory, and a backup cannot refuse what has committed.
The default terms allowed 100 services of 10 GiB, which is 50 GiB of heap. Three rules were weighed, by calculation only.

| Rule | Outcome |
|---|---|
| A node sets that twentieth aside for each copy that is awake | A node of 32 GiB could wake some 60 services with default specs, however little they hold. |
| The terms bound the sum of the disks | A spec that names no disk gets the most, so the first 20 would take everything, or else each would get whatever was left. |
| **Every service may have 2 GiB, and ten may have more** | 14 GiB. A spec that names no disk is never refused, and small services need no accounting. |

The line is at 2 GiB because files and names may take 32 MiB however small the disk is, so a lower one would save little.
Counting the specs in the catalog is not enough, since a release appears there only when it has finished, and a tenant could enlarge all its services at once.
So a deploy first makes a reservation in the tenant's record, as it does for an image.

## One client against the others

**Long polls.** A share of the polls for each client is not enough, since each new one also counts as a running request for a second, and a queue of them is an overload.

| Weighed | Outcome |
|---|---|
| Take all requests of a client with many polls for polls | That switches admission off for it, and for everybody behind an unnamed load balancer. |
| Let such a client have 16 new requests in the app | An honest crowd of 2,000 behind one address would take two minutes to get in, by calculation. |
| **Give such clients admission controllers of their own** | They are treated as before, among themselves. Their refusals are `full`, since `overloaded` makes a gateway throttle everybody. |

That passed its tests at the primary, and failed on a real cluster. One address sent 1,000 polls a second through a gateway that had room for 5,925 of the service's requests, and from the sixth
second every read of another address was refused there. Now a client must leave an eighth of what it has free at a gateway, and a throttle that one client fills lets the others through.
In the same attack, all 339 of the other address's reads were then answered. One waited 1.2 s, at the start, and none of the rest over 0.24 s. That was one run, by hand, on a busy machine.
Being able to hang up on a poll costs each read at the primary's container a context, which took 0.8 µs in a benchmark of its own.

**Writes that hang.** To answer 504 and let the write run would keep I3, since its ID is committed as running. But no cut is quiet and no drain ends while it runs, so readers and moves would stop for good.
To give up on it, as on a long poll, would let a `POST` take effect after its `in-doubt`. Either way hung writes pile up in the app until a restart, and a client can send a thousand. So the restart stays, and its
cause is barred: first from that path, since an honest client has one slow call, and then from all. Only the first write to miss its deadline is blamed, and only if the app still answers, or a stranger could get a bystander barred.

**The kernel's memory for TCP.** Fixed buffers would slow long links: 128 KiB at a round trip of 200 ms is 0.6 MB/s. To count each connection as the most that it can hold would be megabytes.
So sockets are weighed by `SO_MEMINFO`, in one pass, and only while a quarter of the pool is in use. Otherwise the cost is two small files read each second, and an entry in a map for each connection.
