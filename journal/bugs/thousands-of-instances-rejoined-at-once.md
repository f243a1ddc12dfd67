# Thousands of instances rejoined at once

**Seen:** four nodes with 4,300 members each were killed and started together. They had not recovered after 170 s, and took up to 2 GB each. With 750 members it took 8 s.

**Cause:** every member began at once. Each step of a group's return has a time limit: 2 s for a round of inquiries, 10 s for using its findings, and 10 s before a leader
replaces a silent voter. With thousands of groups in progress, the steps outlasted those limits, and each miss made more work.

**Fix:** a node lets 16 of a service's instances rejoin at a time (`member/rejoins.go`). Any message, request or command for a waiting member starts it at once.
So one member's hello brings in the rest of its group, and the nodes need no common order. A turn lapses after 5 s, but not while the directory is down, since no inquiry can succeed then.
Only the moment at which a member begins has changed, and nothing that it must prove (I8, I14).

A waiting member is already in the node's table, as one that is still loading. Leaving it out was rejected on paper: `recover`, `node vouch` and deletions would each have had to look in two places.

| Until 5,720 instances are redundant; most memory at a node. Four nodes on a busy machine, one run each | Before | After |
|---|---|---|
| All are killed, on three cores in all | Not after 173 s, with 3,350 of 17,160 members back; 874 MB | 119 s; 527 MB |
| All are killed, on nine cores | 43 s; 957 MB | 57 s; 434 MB |
| All lose power, on nine | | 59 s; 432 MB |
| One is killed, on nine | | 16 s; 1,057 MB |

With processors to spare, turns are slower, but no member was removed where 3,623 had been. No other number of turns was tried.
Which limit was missed most was not traced. On three cores, leaders still added 2,948 witnesses, and 2,820 of those because another node seemed nearer.

**What remains:** turns do nothing for a node that restarts alone, since the leaders elsewhere ask for all its members at once. Nor would they if clients asked for thousands of keys at once.

**Tried:** of a group's messages, only a hello started a waiting member. A lone node then took turns. But when a second voter was lost meanwhile,
the slowest of 79 keys' writes took 1.12 s against 0.24 s, in virtual time. And with thousands, most members would wait past the 10 s after which
a leader replaces them, which is the churn that turns were made to end. That was not run at such a size, so the change was left out.

**Tests:** `TestInstancesRejoinInTurnAfterAllNodesRestart`, and `TestInstancesRejoinInTurnAfterOneNodeRestarts`, an expected failure.
