# Shared disks

## The problem

Every bound on a disk was kept for each service, and nothing bounded their sum. A service could grow by 32 MiB on a replica that was short, each member could pass the floor by 4 MiB, and a copy of under 16 MiB asked nobody.
Sixty instances took two disks to 44 and 2 MiB, and stayed down. After a site's power cut, 56 repairs went by the same report of one disk, and filled it.

## Copies

A leader asks the target for the room before it makes the member a full one. The target subtracts what it has granted to others, here and in its reports, so the leaders that come too late look elsewhere.
A grant shrinks as its copy arrives, and runs out 15 s after the last word of it. Copies also leave 1 MiB for each of the node's other members, up to 64 MiB, since the groups that get no copy there live on their logs.

## Writes

| Option | Why not |
|---|---|
| Refuse every write once a needed replica is short | A service of a few KiB would stop for its neighbours, and any service for a disk that something else has filled. |
| Have the leaders ask more often | A leader that has just woken knows nothing, and with a hundred of them each answer is out of date when it comes. |
| Have the replica refuse the entries that add to its state | A `DELETE` would wait behind them in the log. |

None of these was built. Instead, a node with under 512 MiB free tells all the others, once a second and after each MiB of entries. It leaves out what its copies hold only in memory, which the next checkpoints will write.
Below 224 MiB, each of its members may have added an equal share of half of what is left above the floor. The other half is for the log. A primary refuses a write past that share if its group needs that copy or that vote, and looks for another node for the copy.
A disk that is already below its floor when a primary first hears of it was filled by something else. It holds no write back, unless the quorum needs it.

The overdrafts of a node's members are bounded together at 16 MiB. Entries of up to 1 KiB do not count, so that a quiet group can still hold an election.

## What is still not bounded

- A request does not say how much it will write. So each service can pass its share by the writes that are running, and enough large ones at once can still reach the floor.
- What an app writes with no request is stopped only by its own bound of 96 MiB.
- A node of release 0.5.0 gives no notices and no grants.
