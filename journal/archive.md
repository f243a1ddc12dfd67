# The archive, restore to a time, and fork

**The problem.** Replication copies a bad `DELETE`. A user could go back only to a backup made by hand, and the loss of more than f
sites lost all that came since. The log already holds every cut as a small delta, so the work was to keep it somewhere, and to
make a service of it again without running any write twice.

Unless a figure is given, the options below were weighed on paper.

## Who ships

| Option | Outcome |
|---|---|
| A replica that the leader names | It spares the primary's disk and link. But it needs an assignment that survives moves and repairs, f = 0 has no replica, and a replica applies a cut after its response has left. So "restore to just after my last good write" could miss that write, unless every entry carried a time. |
| **The leader** | Chosen. Raft has already picked one. It reads its clock before it applies a cut, and so before any response leaves, and the log's format is unchanged. The price is that a base is read and sent by the primary's node. |

Followers date cuts too, for the seconds that a dead leader had yet to ship. They go by when an entry arrived, since they learn that the very last ones have committed only after the election.

A new leader finds the end of the archive with two listings. Segments are named so that the newest sorts first, and the name carries the
running cost that decides on the next base. A head object would have doubled the requests, and would have needed a lock.

## Increments

Replay is slow, so a restore needs shortcuts. The primary moves several times a day, so a change of leader must not cost a base.

| Option | Outcome |
|---|---|
| Compare checksums with the last snapshot's manifest | Any leader could. But a client can steer a checksum (I5), and the block would silently keep its old bytes. |
| Content-addressed chunks, by SHA-256 | Sound, and needs no memory of the past. But each increment reads and hashes the whole state. |
| Pin the last snapshot's version | Sound, but the disk keeps every replaced block for minutes. |
| **Remember the last snapshot's tree, and pin nothing** | Chosen. A block can return to its old slot with its old checksum, so each checkpoint, which compares two pinned versions anyway, notes those that have. |

A new leader has no such tree, so it starts one where it stands. An increment therefore extends an *entry*, and not the last snapshot:
a restore replays the log up to there, and then leaps. A base is the same leap from an empty volume, so there is one format, and
a fork of the present streams it too. A missing increment costs only time.

Increments and bases come by cost and not by the clock: an increment when it saves about 40 s of replay, and a base when the way from
the last one takes longer than a base would, and than two minutes. An hourly increment would have meant ten minutes of replay at the
peak, and a daily base would send 8 GB for one changed row.

## Replacing a service

| Option | Outcome |
|---|---|
| One huge cut in the same log | Atomic, and tokens stay in order. But the whole difference goes through every log, witnesses' included, and nothing is set aside. |
| Delete, and deploy the volume | It erases, and the name is free in between. |
| A new incarnation at once, as `recover` makes | A group that is cut off from the catalog goes on acknowledging writes, whose keys the new ledger lacks. |
| **Rebuild, commit the old group's tombstone, carry its keys over, then a new incarnation** | Chosen. The service serves during all of the slow part. The catalog records a recovery and no deletion, so [the erasing rule](erasing.md) sets every old copy aside. |

The keys are carried twice: once before the tombstone, which proves that they can be read and that they fit, and once after it. Only their
hashes are stored, so both ledgers must have one salt. A moment before the first write has none, and takes the later one's.

A queued write could still run twice. Its holder was away, another holder delivered it after the moment, and the later ledger has since
forgotten its key, while the restored ledger's horizon is old enough to let it in. So a restore also raises the horizon past
[every stamp](stamps.md) that exists.

Secrets keep their present values, since a restore after a break-in must not bring back the stolen one.

## Keys

age with a public key was the first plan. But then anybody who can write to the store, as a tenant can to its own, can forge a volume
that a node decodes. So the file key is wrapped with a secret key, bound to the object's name, and only operators can get or give that key.
It is derived from the cluster's key for secrets, so there is nothing new to distribute, and a lost catalog does not lose it.
The cost is that a tenant cannot read its own bucket without a cluster.

## Time

A date is only a label. The first idea was to keep labels from going back, but one clock that was a year ahead would then have dated every later cut to next year.
A restore takes the label nearest before the time, wherever it is. Pruning does erase by time, so it also asks the store's clock.

A fork is private and has no secrets by default, since an app without its password may let anybody in, and one with `outbound` would mail real customers.

## What was measured

[The benchmark's figures](../docs/performance.md#the-archive) are from one small run. Two guesses were wrong. A base of Quaystall was expected to compress
to half, and does not compress at all. And replay ran at 2 MiB/s on three busy cores, where the rule for increments assumes 6. At that rate the log
before an increment takes two minutes and not 40 s, so the worst moment of 8 GiB would miss the target of five minutes.

`make soak-archive` restored SQLite and PostgreSQL to 200 random moments each, of runs with six crashes of the primary, six moves and six deploys.
They had 7,024 and 21,374 writes. Every restore matched the clients' record, and none had to go back for a quiet cut. Those logs are too short for an
increment, which only the unit tests and one test of a cluster reach.

## Not built

Thinning old history to hourly points, which would about halve the store. Pacing a base to a bucket, so that it leaves room on a narrow link.
