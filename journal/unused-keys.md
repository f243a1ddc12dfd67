# Proving a key unused

**The problem.** A directory that has gone back refills itself by a census. That ended with f sites silent, and took a wiped
node's empty list for evidence. So [a used key could begin empty](bugs/a-used-key-began-empty.md), where a plain service would stop and ask.

| Option | Why not |
|---|---|
| Stay sealed until every node answers | An instance whose members have all restarted needs its directory. One dead machine after a power cut would stop every key. |
| Count wiped nodes as silent, and still allow f | A disk that was restored from a snapshot looks like any other. Two of those and one silent site hide a key. |
| Ask the archive which keys there were | It lags, and there may be none. It can show that a key was used, but never that it was not. |
| Compare the time of each disk's birth with that of the directory's state | No promise may rest on a wall clock. |

**The choice: two stages.** The seal lifts as before. The directory is then *unproven*, which seals only the keys without a ready row.
It is proven once every node has answered, unless 2f+1 sites have lost a disk. To know that, each data directory has a random ID in the node's record,
and the directory keeps a list of them in its own volume, so that the list goes back with the rows.

A node that is missing from the list counts as lost, since it may have joined and been wiped. So a directory must store each change at once, even if it sleeps.
Otherwise three new sites and a power cut would need an operator. Its leader's node wakes it for that.

A restart in which every voter has proved its disk [skips the second stage](bugs/a-failover-stopped-new-keys.md).

An operator can restore a key while the directory is unproven. The other order would let a client make it empty first.

**What it does not cover.** If the directory and all of a key's members go back by snapshots, nothing is left that knows. A plain service has the same limit.
At cluster version 3 there is no list of disks, so only the wait for every node applies, and only under an upgraded leader.

## Not waiting for every node

Among 70 sites one is usually down, so after a power cut new keys wait for an operator. We looked for a sound way to let the census end with s sites silent, and built none.

Say that a key is on W of N sites before it answers, and that R sites must list theirs. At least W+R-N of those held it, and the key begins empty twice only if all of them have lost it unnoticed.
Today W is 2f+1 and R is N, so that takes 2f+1 old disks. Rows are lost only when over f of the directory's own disks are old, so a margin of f is no margin.

| Rule | Old disks that hide a key |
|---|---|
| Today's | 2f+1 |
| End the census with f sites silent | f+1, which the directory's loss has already shown to be possible |
| Record at a majority, and ask a majority | 1 |
| Record at 2f+1+s sites, and allow s silent | 2f+1 |

Only the last keeps today's promise. It needs records on nodes that hold no member, and their erasure. It must hold for every key that the directory may have forgotten, so also for those of the previous release, and of a cluster that was
then too small. A directory that has gone back cannot itself remember which those were. New keys would also need s more sites up, which worsens the other known issue, on three sites.
