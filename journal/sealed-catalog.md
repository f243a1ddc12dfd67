# A catalog that has lost its data is sealed

**The problem.** After a rebuild or a restore, etcd knew less than the nodes did, and went on answering as if it knew all.
Each wrong answer that followed had been patched by itself: leaders wrote their records back, mirrors paid what they *owed*,
nodes passed on *hearsay*, deploys asked peers for claims, a loop counted logs to guess whether a tombstone should win. Seven
tests still failed by design, and one of them had been made by the fix for another. Their proofs all had one premise: a
rebuilt catalog looks like a new cluster's. It does so only if nobody says which it is.

## The rule

1. An empty etcd is open only on the word that the cluster is new. Otherwise it is sealed.
2. All that a mirror holds was once in etcd. So a node whose mirror holds more seals the catalog. An operator's `restored` file does too.
3. Every node merges its mirror into a sealed catalog, and then stores its answer. The catalog opens when every listed node has
   answered or is revoked, and one answer came from a mirror that had held a whole catalog. That one has listed the others.
4. A sealed catalog creates, ends, claims and denies nothing, and vouches for no voters. Each change checks that in its own transaction.
5. A live record and an ending of different histories are rivals, as two services of one name already were.

Mirrors had never written services back, for fear that an old disk would vouch for former members. Rule 4 removes that fear:
a restarted group treats a sealed catalog as it treated one without its record, and counts nodes.

## Options

None of these was timed against another. They differ in what they promise.

**Who says that the cluster is new.**

| Option | Why not, or why |
|---|---|
| A flag of `driftwell catalog` | It stays in `catalog.env`, and is still there at the rebuild. |
| A command, as CockroachDB's `init` | Exact, but it adds a step, and every script that follows the guide would stop at its first deploy. |
| **A file in the first credentials, which the node deletes** | No new step. The operator's own copy keeps the file, and a tool may install it again, so it expires after seven days. |

**How a node notices a loss.** A revision in the cache would be exact for one etcd, but a restored one counts through the same
revisions again, and the previous release's caches have none. Comparing contents needs nothing new on disk, and also catches a
record that gossip brings from a machine that cannot reach the catalog. Its danger is a false seal, which stops deploys while any
node is down. So the mirror's record is read before a linearizable read of etcd, and only what `with` calls news counts.
`TestRestartsAndChangesSealNothing` walks a name through its life with a node away.

**Who merges.** A coordinator would pull every mirror, and needs an election and a way to reach nodes that nobody lists yet. Each
node pushing its own needs neither. They take keys in random order, 64 at a time, and the watch strikes off what others have written.
The merge runs beside the session, so no load takes a round trip for each name ([why that matters](bugs/a-node-that-missed-many-deploys-lost-the-catalog.md)).

**The way out.** Revocation is for ever, and a cluster whose nodes have all lost their disks has nobody to wait for. So `catalog unseal`
exists. It is safe to offer because a node that returns with more seals the catalog again.

**The rolling upgrade** took one condition. This release stores the seal's state before it registers, so an etcd that lists nodes
and has no state was filled by the previous release, and is open. The seal's keys lie outside the records, where that release
does not look. Its nodes never answer a seal, so a catalog that is rebuilt in mid-upgrade waits until they are upgraded.
The same word that the cluster is new decides whether it starts at the newest version. An empty mirror at an empty catalog had been enough for that.

## What it costs

- With a node down, a rebuild stops deploys, deletions, recoveries and ACME orders until an operator acts. They used to go on, and could be wrong.
- A restored service used to outlive an old tombstone by itself. It now stops until an operator chooses.
- A host that two records claim gets 503 even within one tenant. It used to lead to whichever came last, which after a restart
  was the later name in the alphabet. This replaces hearsay, for records that gossip brings.

## Wrong guesses

- **That `vacated.go` could go.** Most of it serves an ordinary partition: a node that is cut off leads a host to its former
  holder, so the deploy that takes the host must say so. Only its guesses after a loss went (any host, blind endings, the oldest release).
- **That an old record in a sealed catalog could simply be believed by leaders.** A leader publishes onto whatever has been merged
  so far, so `catchUp`, the leap of revisions and the list of missed deploys all stay.
- **That a refused read could return at once.** An inquiry then goes by the mirror, so the read must first put the stored record there.

## What is left

- A restore that nobody announces passes for the truth if [most nodes](bugs/a-catalog-that-is-restored-without-notice.md) know no more. That is a rollback of most disks, and outside the fault model.
- So is a catalog that opens on the answers of old mirrors alone, none of which lists the nodes that know more.
- In mid-upgrade, nodes of the previous release keep to no seal, and deploy as they always did.
