# Leases, elections and the cost of an entry

**The problem.** A linearizable read must not wait for an ocean, an idle group must cost nothing, and a failover over a
round trip of 220 ms must fit in 2 s with the app's first write. etcd's Raft ticks for all three. Its leases count ticks, which
stop in a pause, and its election timeout comes from `crypto/rand`, which a simulation cannot replay. So it is never ticked.

## Leases (I9)

**Leases have since [been removed](bugs/a-lease-outlasted-a-stopped-clock.md),** because a clock can stop. Only the followers' promise is left, for leaders of earlier versions. [A lease on two clocks](two-clock-lease.md) uses it too. This is how they were.

A read asks for a lease. A follower that grants one promises not to vote or stand for 500 ms, and the leader relies on it for
480 ms from when it asked, on `CLOCK_BOOTTIME`. That allows 4% between two clocks, and is less than the 600 ms in which a lost
node is noticed, so it adds nothing to a failover. While reads arrive it is renewed every 120 ms, which leaves no gap up to a
round trip of 360 ms. A run waits 500 ms from its start before it votes, for the promises that it has forgotten.

The price of a short lease is that a read after half a second of silence waits one round trip to the nearest quorum. With a
lease, `Confirm` takes no lock: 0.4 µs on a busy machine (`BenchmarkConfirm`).

## Elections

A member that loses its leader tells the others how far its log goes, unasked. That is a pre-vote in one trip instead of two,
and everyone sees the same field: copies stand before witnesses, then better logs, then older members. Only a tie is broken by
chance. A follower that can reach its leader ignores all this, so one cut link unseats nobody.

In simulated time, with 220 ms between all nodes, until the new primary may start its app (`go test -v ./test/sim`, one run each):

| | |
|---|---|
| power loss, f = 1 | 1.24 s, of which about 0.65 s is noticing |
| power loss, f = 2 | 1.28 s |
| power loss, the witness ahead of the backup | 1.44 s |
| handover, from a drained primary | 0.36 s |

Two round trips have since gone from that. A pre-vote says whether its sender's log is on disk and of its present term, which is as
good as an acknowledgement to the lost leader, so the winner knows its log to be committed and need not wait for its own first
entry. And the only other voter left votes unasked, behind its pre-vote and any entries that it relays. Over 29 seeds the first row
became 0.86 to 0.96 s and the second 0.98 to 1.06 s, and the handover takes 0.14 s. The longest log no longer wins, either: on
separate machines a copy 75 ms from the lost primary had beaten the standby 10 ms from it. The nearest stands, and is sent what it lacks.

**Wrong at first.** Learning of a commit could bring a newer configuration into force, and the unasked vote, which compared whole configurations, was
then never sent. It compares voters now. With all of this, 12,000 seeds of each simulation pass at 6f3decb.

## Handover

The first version was Raft's: wait for the target's last acknowledgement, offer, let it ask for votes, commit. By count that is
five trips and a wait, over 0.55 s across an ocean, and it needed a state in which the leader had offered and held no lease.
Now the offer travels behind the last entry, with the leader's vote behind it: three trips. The vote ends the leader's term, so
that state is gone. A vote that was never asked for could elect a shorter log, so each ballot names the log that it is good for.
The price is that an offer which is lost, or goes to a stalled disk, costs an ordinary election.

## Messages

Raft follows every commit with an empty append, and each of those is acknowledged: four messages for an entry. The group drops
them. A commit rides on the next append, or after 1 ms (50 ms to a witness) goes in a notice of a few bytes that has no reply.
Losses are made good by a ping, every 200 ms and only while a follower lacks something.

`go test ./internal/consensus/driver -run NONE -bench .` with real syncs, a network in memory, and a load average near 35:

| | |
|---|---|
| 500 entries/s of 1,500 bytes, for each follower, both ways | 2.1 messages and 23 bytes more than the data; up to 3 messages if entries come less often |
| flat out, round trip 10 ms (`-benchtime 200000x`) | 27,000 entries/s |
| catching up 300 MB, round trip 200 ms (the same) | 115 MB/s, finding the leader included |

## Wrong guess

That crashes, pauses and partitions would test the promises. With the promise deleted, 200 seeds passed: a node was never
taken for down before its lease had run out anyway. With a fault that makes peers suspect a node at once, 30 of 200 fail.
The wait after a start is still caught only by `TestARestartedMemberKeepsThePromiseThatItHasForgotten`.
