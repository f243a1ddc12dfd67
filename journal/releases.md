# Releases, secrets and backups

## The problem

A service's spec and image lived in the catalog, and could not change. Changing them there would not have been enough:
each node hears of the catalog at its own time, so some copy would start old code on migrated files, or new code on
files that a failed migration was about to give back. And a gateway that had not heard would go on taking a write for a read.

## Where a release is recorded

Three places were weighed. Only the last was built, so there are no figures for the others.

| | Why not |
|---|---|
| The catalog | It has no order with respect to cuts. |
| A kind of log entry, kept in the volume's mark as plans are | The entry and the migration's cut would be two commits, with a crash possible between them. The mark is also copied at every commit, and a spec is a kilobyte. |
| **A file under the volume's hidden root, like the ledger** | Chosen. |

As a file it is part of the cut, so "the migration commits if and only if the release does" needed no new protocol, and
no change to the log's format, to copying or to `verify`. A copy notices a new book by its inode number, one lookup in
memory after each cut. The pending release is in the same file, which is how the next primary finishes a deploy.

## A bad release

The new app has to start on the real state at some point, with the old one dead. Until it is healthy its primary takes
no cut, so giving up is the same rollback that a deposed primary does. That keeps the data, but holds every write for as
long as a bad release takes to fail. So there is a rehearsal first, on a private view like a snapshot reader's. Both ways
are in the product, since some apps cannot start without the network.

`make bench-releases`: Quaystall with 2 GiB, 1,000 requests/s, three sites 20 ms apart on one 8-core machine, one run.
The bad release never listens, and has 5 s to do so. Each row covers the command and 3 s on either side of it.

| During | The command took | Write p99 | Longest wait of a write | Read p99 |
|---|---|---|---|---|
| Nothing | | 62 ms | 83 ms | 26 ms |
| A good deploy, with a new image | 1.1 s | 135 ms | 217 ms | 28 ms |
| A bad deploy | 5.6 s | 51 ms | 63 ms | 22 ms |
| A bad deploy, `--skip-rehearsal` | 5.8 s | 5,721 ms | 12 clients gave up | 83 ms |
| A backup | 17.9 s | 127 ms | 312 ms | 23 ms |
| A restore beside the service | 26.5 s | 60 ms | 88 ms | 23 ms |

The price is that a migration runs twice. Keeping the rehearsal's writes would save that, but they were made on a
version that the old release has since left behind, and only the app could merge the two.

A first version rehearsed under the old spec's disk quota, so a release that raised the quota in order to migrate would have
failed, and one that overran it could pass while its pages were still dirty. Found by reading; the rehearsal now has the
new quota and ends with a flush (`TestAReleaseReachesAServiceThatIsAsleepBrokenOrFull`).

## Gateways that have not heard

Each request carries the number of the release that routed it, and a container takes only its own number. Had the
gateway then waited for the catalog, losing the catalog just after a deploy would have stopped the service. So the refusal
carries the spec. It costs each gateway one more trip for the requests in flight at the switch.

What no message can mend is a site that is cut off with its own reader. Weak levels promise that it keeps serving, so it
cannot be made to stop when the level is raised. A lease on the spec would do it, and would end that promise for
everyone. Instead the command fails until every node has heard, and only when the old spec let copies answer and the routes differ.

A deploy through a node that was itself cut off first waited 20 s for a primary before the command tried another node.
It now waits 10 s, and the request's ID makes the repeat safe.

## Do the tests notice?

The test apps migrate when their schema differs, stamp each run of a migration with a random name, and can be told to
destroy every file and crash. Three builds were broken on purpose, and each was caught at its first run.

| Broken by | Caught as |
|---|---|
| Cutting while a release is on probation | `saved broken 507 times` |
| Leaving a live reader running across a release | code 1 answering on state 2, at all three gateways |
| Trusting the gateway's routing | a write that ran twice, and `linearizable broken 123 times` |

`TestStormsWithDeploys` mixes deploys, some ruinous, into the soak's storms. With `-rounds 24 -faults 15` it struck 388 faults and
began 276 deploys, of which 169 were seen to end as intended, over 88,243 writes. The others were refused as concurrent,
or interrupted, and were not counted by cause. The checker found nothing, and each round's last deploy succeeded.

## Secrets

The key is among the nodes' credentials. In the catalog it would have been cached on every data disk, beside what it
protects. Sealing is deterministic, so that a deploy which repeats its secrets changes nothing; all that gives away is that a
value was set again unchanged. A rollback keeps the present secrets, since the usual reason for a change is that the
old value leaked. Backups name secrets and hold none: a sealed value would be useless in another cluster, and in this one
would hand them to whoever restores the file under the right name.

## Backups

A snapshot is the payload of a first deploy, with a manifest before it and the ledger after it, so restoring added almost no
code at the nodes. Without the ledger, a retry of a write that is in the backup would run twice. Its horizon for
gateways' own IDs is a version, and versions begin again, so a restore resets it; otherwise every write without a key would be
refused as too old.

A snapshot was at first whatever version was committed. A review under load restored one that held a write still running, whose
retry was then in doubt, with no fault at all. It now waits briefly for a quiet version, and so does an export
(`TestABackupWaitsForARunningWrite`).

The command compresses, checksums and uploads. That keeps the work off the nodes and the store's credentials out of the
cluster, and means that the cluster cannot schedule backups by itself. The 2 GiB above took the command 72 MiB of memory
and ran at 120 MB/s, which is about the simulated link's speed. Quaystall's seed does not compress.

A checksum of the whole would have been found wrong only after the bytes had been parsed and stored, so each 1 MiB frame has
one, chained to the last. The S3 client's signed chunks were refused by the test server as `BadDigest`; parts now go
unsigned with an MD5.

## Large bodies and streams

`make large-bodies` sent 1 GiB up and twice down with at most 528 MiB of memory at the primary, 206 MiB at the backup
and 66 MiB at the witness. With 160 MiB bodies the primary took 447 MiB, so little of that is the body's. Each full copy
needed 3 GiB of disk at the peak. Nothing had to change for this.

Streams did. A subscription was recognised only by a GET's `Accept`. By POST it ran to the deadline and got the app killed, and
without the header it tied up the app for 30 s. The first is now refused at the gateway, and the second by the answer's type
after a second. Relaying a stream piece by piece, each held for its own cut, was not built at that time, since a failover would end it
with no way to resume or replay. [Streams](streams.md) have since replaced all of this.

`logs --follow` went by timestamps, so a clock set back would have hidden lines, and it ended at the first error. It now goes by each
node's line numbers.
