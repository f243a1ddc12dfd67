# Queued writes

**Problem.** Every write crossed to the primary, so a continent that was cut off took none, even those that need no answer from the app.
[docs/queued-writes.md](../docs/queued-writes.md) says what was built. This page says why.

## No consensus

| Option | Outcome |
|---|---|
| Run the write on a local fork, and merge later | Rejected without building. It double-books, and rolls back what it has acknowledged. |
| A Raft group for each region's queue | Rejected without building. It needs three sites where f+1 is two, and it buys an order that nobody is promised. |
| **f+1 holders, any of which may deliver** | Chosen. The ledger already makes a key run at most once, so holders never have to agree. Every race between them ends in one more replay. |

The holders use package `wal`, in a directory of their own that is made on first use. That gives them group commit, checksums and recovery.
Sharing the groups' log would have put an 8 MiB body in front of other services' commits.

## Why a 504 cannot be avoided

A 503 must never have an effect, and a 202 should cost one round trip. Take a holder that has synced a request and then hears no more from the gateway.
Either the gateway had the confirmation, said 202 and died, or it never had it and is only cut off. The holder cannot tell which, so it must deliver.
A gateway that has sent the request and heard nothing therefore may not say 503. A second round, to tell holders that the request was accepted, doubles the wait and has the same gap at its end.

So the gateway says 503 when it sent nothing, or when every holder has either refused or durably given the request back. A holder gives it back only if it
has not begun to deliver it, copied it, or been sent it a second time. In all other cases the answer is 504. In practice that is the half second in which a site is being cut off.

## Who answers a `Location`

| Option | Outcome |
|---|---|
| Holders keep the app's answer | Rejected. At 2,000 a second that is 1.8 million answers, which the ledger has already. |
| Holders keep the request, and send it again for a replay | Rejected. Asking after a write could then run it. |
| **The ledger, by a recall** | Chosen. The `Location` carries the key and the fingerprint, encrypted for the caller. Holders are asked only if the ledger has no record or is out of reach. |

A recall has a method of its own between nodes. With a flag in the request, an older primary would have run it.

## Age without a wall clock

A request carries its age from holder to holder, and each counts on from there by its boot clock. Two gaps needed more.

- **A machine that was off** cannot tell for how long. Its requests are undated until another holder sends them again, which each does anyway when a peer restarts.
  Expiring them at once was rejected: the `Location` would say 409 while a holder out of reach could still deliver.
- **A process that was paused** may read a request from its socket long after it was sent. It refuses what arrives just after a pause of a quarter of the request's lifetime.

A gateway's own keys carry a version in place of an age, and the ledger refuses those that it may have forgotten. That would be exact here too, but a gateway
that is cut off may know no recent version, and all that it accepted would then expire.

## Yielding to live requests

Deliveries have a window, which is steered by how long they wait at the primary. These are single runs on four cores of a crowded machine, so they are only hints.
A backlog of 30,000 was delivered over a round trip of 30 ms, beside 100 live writes a second whose median wait was otherwise 7 ms.

| The window shrinks at a wait of | The backlog took | Live writes' median meanwhile | Refused |
|---|---|---|---|
| 25 ms | under 6 s | 50 ms | none |
| **10 ms beyond the write's own time in the app** | under 8 s | 21–46 ms, in two runs | none |

The first design doubled the window in each round trip and halved it at one long wait. It was replaced before it was measured, because it overshoots by a whole
round trip's work, and one slow cut halves it. Now each answer moves the window a little.

A fixed threshold can starve the queue, since a busy primary always has some wait. In a storm on shared cores, a backlog grew to 2,900 at only 50 requests a second.
So the threshold now rises, as far as 100 ms, for as long as each second's deliveries are older than the last's. It stays low while a backlog shrinks.

In the same runs a request cost about 0.5 ms of CPU at its gateway and 0.25 ms at the other holder, and 300 to 400 bytes of memory at each while it waited.
[checker.md](checker.md) describes the benchmark of the wait for a 202, and the trials under faults.

## What went wrong

The first version lost writes at sites that had a reader ([bugs.md](bugs.md)). Its own tests passed, since none had readers, and the checker found it at once.

Twelve faults were then planted in package `queue`, such as a missing sync and a boot clock that is believed after a restart. Its tests caught ten, and got two more cases for the others.
