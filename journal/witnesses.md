# Witnesses, and how much log to keep

**The problem (I7).** A witness votes and holds no state. If it begins at a snapshot of the leader's state, as Raft would have
it, or truncates by its own lights, then after the primary is lost its log may not meet the backup's checkpoint, and a
committed entry is on a disk and yet of no use.

## The choice

**Every member is a witness, and some also keep a copy.** Raft replicates the log and nothing else. A copy follows the log at
its own pace, and is fetched anew if the log does not continue it. So a snapshot is an index and a term, a new copy's log fills
while its files are still on their way, and a slow disk or a blocked apply delays no commit.

**The floor is in the configuration.** It is the index that durable checkpoints at f+1 sites have reached. New logs begin there, and no
log is truncated past it, nor past the member's own checkpoint, nor into the retained bytes. The leader raises it with a log entry
when that frees an eighth of the retained bytes (1 MiB at most). The other option was to announce it in messages, but then a
new leader would not know how far its predecessor had let others truncate, and could not say whether a copy may go.

**A copy that the floor may rest on stays** until f+1 other sites have reached the floor, even if it seems lost. It can be
demoted at once, so a repair can restore the quorum with a witness first. While fewer than f+1 copies take checkpoints the log
grows; the status gives its size, so that writes can be slowed.

**A witness that is ahead does not stand at once.** By count, winning, feeding the backup and handing over makes a failover
about 2 s across an ocean. Instead it passes the missing entries to the backup, which then wins. That is safe when the witness's
log ends in the current term: it is then a prefix of the lost leader's, and the message is one that the leader could have sent.
Measured in the simulation: 1.44 s, against 1.24 s when the logs are level. If that fails the witness wins, and hands over to a copy
that can itself reach a quorum, so that a partial partition does not pass the lead back and forth.

## Evidence

After every step the simulation checks that copies at f+1 sites have reached the start of the member's log. With the floor taken
from the best checkpoint instead of the (f+1)th, 99 of 200 seeds fail; with any copy allowed to go, 70.

That check at first excused logs that had never been truncated, and so missed a copy being dropped too early (see
[bugs.md](bugs.md)). It now holds from the moment that the group is complete.
