# A vote that passes within a site

## The problem

A vote passes from b1 to b2 in two changes. Between them the voters are a, b1, b2 and c, and a majority needs site b. Losing b then stopped the service until `recover`. `storm-sites` met that, for 33 s.

## Options

| Option | Verdict |
|---|---|
| Another order of single changes | [None helps](bugs/two-voters-stayed-at-one-site.md). |
| Joint consensus | Not built. Elections, reads, leases, proofs and recoveries each count voters, and each would need both sets. |
| Pass the vote through a witness at a spare site | Not built. A cluster of three sites has none, and it costs two more changes. |
| Let the other sites elect a leader too | Not built. It would save the stopover, but its quorums are those of joint consensus. |
| The leader takes one vote back with the other sites alone | Built. |
| Move a primary within its site by way of a primary elsewhere | Rejected: the app would start twice. |
| Let a voter elsewhere lead only for the two changes | Built, as the **stopover**. |

## Why the leader may take a vote back

The other sites have 2f voters. A quorum from before the promotion has at least f of them, and so has one from between the changes or after them.
So f+1 of them meet every quorum, and no later leader can lack an entry that they hold. They are also f+1 disks that a recovery asks.

The leader uses this only when it has no majority, only once it has committed in its term, and only for configurations. Everything else still counts one majority, so no other rule had to change.
A node of 60fc4d91 follows such a leader safely.

## Cost

A move within a site holds writes for about three more round trips to the nearest other site. At 200 ms, in simulated time, its slowest write took 1.30 s, against 0.74 s without the stopover. Its events show two elections. If the new copy stops answering meanwhile, the stopover becomes the primary after two seconds and eight round trips.

## What is left

The leader has to survive. So with f = 2, losing both the shared site and the leader's, within those two round trips, still stops the service. A move within a site makes no stopover in mid-upgrade, or if no other copy has caught up.
