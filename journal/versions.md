# One cluster version

## The problem, and how we knew

Until 0.3.0 a new node had to run beside nodes of 5eba9b2 and ee1446f. A triage of the known issues at eb61d048 showed what
that cost. Eight of the README's 25 entries about lost writes or wrong answers had a case that needed an old program
running. There were three separate switches for "is some node old?" (`Mesh.Upgraded`, `Node.Unnumbered` and
`OldestProgram`), each threaded to wherever a fix had needed it.

Formats could not grow either. A record's reader refused trailing bytes, so each new fact was packed into an old field:

| The fact | Where it was |
|---|---|
| A configuration lists restarts, dates votes, or places restarts | multiples of 64 added to `f` |
| A catalog entry comes after a restart | a term of 2^64-1 |
| Live readers are barred, or a write is unanswered | write locks on inode 0 |
| A restart in mid-upgrade | the high bits of the Raft term, from the wall clock |
| The name of a ledger's milestone | the last seven digits of a duration ([queued writes](queued-writes.md)) |

And an upgrade finished by itself, the moment the last node had restarted. A new program also marked its directory with
its own format at its first start. So there was no way back but to wipe nodes one at a time.

## Dropping protocol 1

A rolling upgrade now starts only from a cluster that is wholly at eb61d048. Older ones take a full stop, which needs only
that their *data* opens. That one change removed 484 lines of the product and added 76. With tests it removed 1,144 and
added 235.

Most tests of two histories "during an upgrade" were not deleted. They pass with restarts listed, under new names, and one
that had been a known bug passes too (`TestASecondGroupThatIsDownStopsOneThatHasCompactedItsLog`).

Two things looked like compatibility and were kept:

- `Group.contradictsLog` was written for restarts that could not be listed. But a voter that has committed something else
  where a configuration stands has proof of a fork in any case, and the check is eight lines.
- The node that takes a deploy checks whether the group has gone back to an earlier release, "unless the primary is old".
  I deleted that, and put it back: the primary's own check uses its mirror, which may have been restored with it.

## Where the version lives

| Option | Why not, or why |
|---|---|
| Finish by itself when all nodes are new, as before | No way back. An operator cannot try a release on every node for a day. |
| The highest value in any node's record | It needs no new key, and a rebuilt catalog refills itself. But it is one more fact in a record that is about something else. |
| A record that mirrors follow and cache | eb61d048 takes an unknown line in its cache for damage, and each kind of record needs its own rule for a rebuilt catalog. |
| Believe a peer's greeting, which starts at its version | The greeting is sent before TLS. Today a forged one can only fail a connection. It would then end the way back. |
| **One key outside the mirrored records, and the directory's format** | Chosen. |

Each node compares with the key when it connects, before it registers, and both sides keep the higher. That one rule
covers a restored catalog, a rebuilt one, a new disk and a node that was away. A node that is below its program's newest
version also asks one peer a second, in case it cannot reach the catalog. That stops once the upgrade has finished.

The disk's format *is* the cluster version. eb61d048 already refuses a directory with a file `format-3`, with a clear
message, so it needed no help to stay out after the finish. Until then the new program leaves the mark at 2.

`upgrade finish` checks the nodes' records and raises the key in one etcd transaction, which fails if any node's record has
changed. It does not need every node to be up: among 70 sites one is always away. It also counts nodes that only the mirror
lists or that merely call, since a rebuilt catalog is short, and a live node's greeting, since one that was rolled back out
of the catalog's reach has a stale record.

A new cluster must start at the newest version, or every user would have to finish an upgrade that they never made. It
was first recognised by a catalog in which no node had ever registered. But a catalog that is rebuilt in mid-upgrade looks
the same to a node with a new disk, which would then have locked all old nodes out. Since [founding is explicit](catalog.md),
it also takes credentials that say that the cluster is new.

## Tagged fields

`wire.Tag` appends fields in the encoding of protocol buffers to a record's fixed ones. A zero field takes no bytes, so a
record stays byte for byte what eb61d048 reads until some code sets one, and only that code has to ask the version. Tags
ascend, so a reader needs no table and no allocation: it skips lower tags until it meets the one it wants. Generated
protobuf types would have meant rewriting every stored format at once.

A configuration is embedded in the middle of messages, so it cannot simply end in tags. Its new form begins with an index
of zero, which no configuration has. The leader chooses the form when it proposes one.

The ledger's header keeps its form, because backups of format 1 contain it. Its two borrowed fields are now borrowed only
in the encoder.

## A wrong guess

I took the term of 2^64-1 for pure compatibility, since eb61d048 also reads the plain form. Its test said otherwise. A
machine that is off during a full-stop upgrade and boots its old program is refused by its peers, but it still follows the
catalog, and caches each record without its restarts. Once upgraded, it would take its own cache for a second history, and
stop the service. The false term had prevented that. Now the migration from format 1 drops the log position from each
cached record (`catalog.MigrateCache`), which costs nothing once the catalog answers.

## What was measured

`make upgrade` passed in 341 s with five clusters side by side on five cores of a busy 32-core machine, not counting the
builds of the old programs. Its longest test took 174 s. The rolling upgrade, in which one node goes back and comes forward
again, failed no request at 600 a second. In `test/promises`, `upgrade-moves` and `upgrade-faults` held from eb61d048, with
longest stops of 0.3 s and 10.6 s; the second includes a blackout. Each figure is from one run.

## From 0.4.0 on

`Oldest` is 4 and `Newest` is 5, so all 27 rows of version 4 went, with the code that wrote the old forms. The largest piece was a second way to restore in place, which stopped the service first.
The in-process tests of directories had been restoring that way, and so now try the way that users get. Every decoder stays, and 0.3.0 has joined the releases that `make upgrade` takes through a full stop.

Tests that made old data by holding the version at 3 now edit the stored data instead. Two expected failures went, since they needed a cluster that runs at version 3. A third passes with 0.4.0 as the old node.

## From 0.5.0 on

`Oldest` is 5 and `Newest` is 6, so the 21 rows of version 5 went. That ends the mixed clusters in which an independent test found a failed release's mark dropped by an old node, and a spec that the old release could not restore.

One script of the simulation had a member stop as 0.4.0 did, beside holders that ran at version 4. No holder can now write a proof in that form, and the script failed, as a cluster of 0.4.0 and 0.6.0 would. Such proofs can still be on a disk after a full stop,
so the script now edits the stored proofs, and keeps its checks. The random simulation no longer stops a member in that way.
