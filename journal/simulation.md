# Simulating a whole service

## The problem

A fault on real processes takes about a second, and its timing cannot be had again. The bugs that lose data need three or
four things to coincide: a cut half committed, its primary deposed, a checkpoint, a loss of power. The first simulation ran
the group and its log under a hash. It knew nothing of volumes, deltas, the ledger or the mover, and it checked I7 only by
the rule that should bring it about.

## What is real, and what is a model

| Real | Modelled in `test/sim` | Absent |
|---|---|---|
| `group`, `wal`, `volume` and its `Restorer`, `patch`, `delta`, `entry`, `follow`, `ledger`, `lifecycle`, `pipeline`, `reconcile.Surveyor`, `mover` | the driver, the goroutines that carry out what those decide, the rounds of a copy, the catalog, the app, clients | FUSE and I1, containers, readers, gateways, placement, `recover` |

The modelled parts are goroutines and timers in production. Running them under `testing/synctest` would fix the clock but
not the order of goroutines, so a seed would not replay. The price is that a bug in that glue is invisible here, unless the
model copies it, as happened once. The real primary has a randomised test of its own under `synctest`
(`TestPromisesHoldInRandomHistories`), which does not replay exactly, and so do [whole hosts](lifecycle.md#testing-it).

Each seed draws f (0 to 2), distances, clock rates, the volume's memory bound, the ledger's limits, a subset of the faults,
and whether the real mover shapes the group or an operator asks for anything at all. The ledger ages 60 times as fast as
the clock, so that a run sees keys expire.

## What is checked

| | How |
|---|---|
| I2, linearizability | Each answer, as it leaves, must show an effect that is committed, and no less than had been shown when it was asked for. |
| I3, at most once | Each version's new effects are read from the first copy to reach it. Each must be in that version's ledger, and be its request's first. Replays must equal it. |
| I4 | Each state that is saved, opened or copied must be the one that the log gave at its entry. |
| I5 | Copies must agree at every entry. Damage may be reported only where it was done. At the end every byte of every copy is hashed. |
| I6 | The real follower checks parents and sums. A leader must have applied all earlier terms. |
| I7 | After every step, for every choice of f members to lose, the others' checkpoints and synced logs must reach the commit. Once in a run the state is really rebuilt from such disks. |
| I8 to I11 | IDs, terms after a recovery, leases and each change of the configuration, as before. |
| Liveness | Once healed, the group must take writes, settle every request, satisfy the mover and fall silent. |

## Can it fail?

`TestPlantedBugsAreFound` plants nine bugs in the model, and `TestForgedMembershipIsFound` shows the checker breaches of I8,
I10 and I11. Lines of the product were also broken one at a time, through `go test -overlay`, with seeds 1 to 100:

| Broken | Seeds that failed |
|---|---|
| `volume`: a checkpoint saves half of its blocks | 92 |
| `group`: no new term after a recovery | 83 |
| `follow`: no rollback | 73 |
| `ledger`: a forgotten own key is not stale | 49 |
| `group`: compact past the floor | 42 |
| `volume`: a copy is not synced | 10 |
| `follow`: the mark moves inside a cut | 9 |
| `ledger`: forget at half the age | 8 |
| `follow`: a new term does not discard an unfinished cut | 0; the next cut's first part discards it too |

A stale read from a deposed primary is the weak spot. It needs a primary that has no write in flight and has not yet
noticed, and the planted one can take hundreds of seeds to show, so that test provokes it. The check of leases (I9) does not
depend on a read being there.

The primary's protocol was at first a model too. It is now the real `primary/pipeline`, and `TestBugsPlantedInTheProductAreFound`
breaks six lines of its source in the same way on every run. Each is found within a few seeds.

## What it found

Three bugs in the product, all of which left a group stuck or restarted a member, and none of which lost data. They are in
[bugs.md](bugs.md), with those from a review of `replica` made at the same time.

Five more failures were wrong assumptions of the simulation:

- *"A scrub that passes means a clean disk."* It does not read uncommitted blocks.
- Nor does it see rot under an index header that was rewritten and not yet synced. The product reported both when it met them.
- *"Rot is always reported as `ErrDamaged`."* An index can fall back to its first record, which has no mark. That is
  `ErrDiverged`, and has the copy rebuilt just the same.
- *"A node that is told to lead still has its term's first entry."* It may be deposed between being told and acting.
- *"An idle primary has nothing unsealed."* The model had no timer for background writes.

## Running it

    go test ./test/sim                                                                # 60 new seeds of each kind, and the scripts
    go test ./test/sim -run 'TestServiceKeepsItsPromises$' -timeout 0 -v -seeds 100000
    go test ./test/sim -run 'TestServiceKeepsItsPromises$' -v -seed 4612 -seeds 1 -events

Each run draws new seeds and logs the flags that replay them. For a long time the default was seed 1 by mistake, so CI repeated the same 60.
The scripted tests still use seed 1, because they count the round trips of one schedule.

A seed names a run of one version of the code. A change to the faults, or to what the group sends, deals all of them anew,
so each bug has a scripted test and none relies on its seed.

## Result

Seeds 1 to 100,000 passed, in four ranges on four machines of 8 cores. They took 107 minutes of CPU, or 64 ms each, so 32
cores should need under four minutes (an estimate). They held 12.2 million answered writes, 2.5 million replays, 289,000 writes
in doubt, 13 million cuts (half of them unquiet), 594,000 elections, 937,000 losses of power, 126,000 old disks, 94,000 empty ones,
22,000 findings of damage, 366,000 full copies and 97,000 handovers.
