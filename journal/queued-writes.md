# Queued writes

**Problem.** Every write crossed to the primary, so a continent that was cut off took none, even those that need no answer from the app.
[docs/reference/queued-writes.md](../docs/reference/queued-writes.md) says what was built. This page says why.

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

So the gateway says 503 when it sent nothing, or when every holder has refused. One that took the request is asked to give it back, but [may forget that it has](bugs/a-refused-write-came-back-after-one-flipped-bit.md).
In all other cases the answer is 504. In practice that is the half second in which a site is being cut off, and the first write to find a site full.

## Who answers a `Location`

| Option | Outcome |
|---|---|
| Holders keep the app's answer | Rejected. At 2,000 a second that is 1.8 million answers, which the ledger has already. |
| Holders keep the request, and send it again for a replay | Rejected. Asking after a write could then run it. |
| **The ledger, by a recall** | Chosen. The `Location` carries the key and the fingerprint, encrypted for the caller. Holders are asked only if the ledger has no record or is out of reach. |

A recall has a method of its own between nodes. With a flag in the request, an older primary would have run it.

## Age without a wall clock

The clocks in this section have since been [replaced by one rule](stamps.md).

A delivery is safe only if the ledger would still have the key of any earlier run: another holder's, or that of an attempt which the client made up to `idempotency.keys` before.

| Option | Outcome |
|---|---|
| Each holder checks the write's age by its boot clock | Built first, and replaced. A holder could be paused after its check. A retry could be older than the slack. Machines that had all been off knew no age, and delivered nothing. |
| The write carries a version, as a gateway's own keys do | Rejected. A gateway learns versions only from its own traffic, and the ledger can turn one into a time only to the nearest of its files, which is six hours. |
| Every node asks the primary for its clock now and then | Rejected. With many nodes, the service would never sleep. |
| **The write carries an age of the ledger, which the leader publishes in the catalog** | Chosen. Every node has it on disk, even one that has never seen a request for the service. It costs 16 changes to the record in a day of writes. |

The ledger keeps one number for this, its **horizon**: the last age at which any key that it has forgotten had to be remembered. It refuses a write that was accepted before then, once the key is claimed and
has not been found. That covers a late retry as well as a second holder. For a write to be able to wait at all, keys must outlast their promise, so a service with a queued route keeps them half as long again.

- **Only committed ages are used,** since a failover can take back any other. `recover` and a restore begin a new incarnation, whose record has no age until its own leader publishes one.
  A write from before a recovery is [dated afresh](bugs/a-recovery-made-queued-writes-expire.md).
- **An old age is safe, but makes a write expire early.** With nothing more, a site that had been cut off for 12 hours would accept only writes that are doomed. So a refusal tells the ledger's age, and the
  node that accepted the write counts back from that by its boot clock, since a ledger ages no faster than time passes. Other holders ask it to. No age passes from clock to clock, as a pause on the way would falsify it.
- **An idle ledger's age stands still, and used to leap at the next write.** The first delivery would then have expired all the others. With a queued route it now advances by at most an eighth of a write's lifetime at once.
- **Holders no longer expire a write by themselves.** One that did could have told the client so, while another, which had been off, was still able to deliver it.
- **Older nodes** must read the ledger's header, so the horizon is kept in a field that tables of keys did not use. A delivery is encoded so that they find it malformed, and cannot run it unchecked.

## A share for each client

A holder applies the ledger's rule: a client may hold four times what is still free. That goes for whichever is nearer of the service's bound and the node's, and not for repairs, since those writes have been accepted.
A fixed share, such as a tenth, would have turned away the usual user, which is one source of webhooks. The rule does little against many addresses ([open.md](open.md#security)).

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

## The trials at 901dfba

That commit has the ledger's check and the shares. Each trial was run once, on a machine of 32 cores that other work kept busy.

| Trial | Result |
|---|---|
| `make soak-queue CLUSTERS=3`: 16 rounds, with 260 faults | No violation. Of 26,272 accepted writes, 71 were listed as in doubt, and none expired. |
| `make soak-continent`: each of its three cases, for ten minutes | No violation. Asia took about 4,900 writes in the first half, and then 4,700 with a spare node and none without. None ended in doubt or expired. |
| `make bench-queue`: 2,000 a second | The median wait for a 202 was 1.2 ms beyond the round trip, against a target of 5. |
| `make upgrade`, from ee1446f | No request failed. Its service has no queued route. |

No key is forgotten in the soaks, so they never reach the ledger's refusal. `TestAnExpiredWriteIsKeptUntilItsServiceIsDeleted` does, on real processes. Holders whose machines all restart with new
clocks are tested only on a fake clock, by `TestAWriteOutlivesThePowerOfAllItsHolders`.

A service with no queued route keeps its keys no longer than before, and publishes no age. Its one cost is an empty table of 16 KiB, which holds the horizon once all its keys have been forgotten.

## What went wrong

The first version lost writes at sites that had a reader ([bugs.md](bugs.md)). Its own tests passed, since none had readers, and the checker found it at once.

Twelve faults were then planted in package `queue`, such as a missing sync and a boot clock that is believed after a restart. Its tests caught ten, and got two more cases for the others.
Of nine that were planted in the ledger's check and the shares, they caught seven, and got a case for the other two.
