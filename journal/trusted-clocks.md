# Trusted clocks

## The problem

Two kinds of read rested on one machine's clocks by default: a [`bounded-staleness` read](bugs/a-staleness-bound-stopped-with-its-machine.md) at a node that is alone at its site, and
[a read under `hold: sync`](bugs/a-replaced-primary-answered-reads-on-a-synced-port.md). A hypervisor can stop all of a guest's clocks, and both were then stale. Each had a test that failed.
The guest [cannot tell such a stop from none](bugs/a-lease-outlasted-a-stopped-clock.md), so it must not rely on its clock unless somebody knows better.

## Options

| Option | Verdict |
|---|---|
| Always ask the primary or a quorum | It was tried for lone copies. Every machine then pays, also one that has no hypervisor. |
| Count any other node at the site as a second clock, as 0.4.0 did | Two guests of one host are stopped together, and nothing shows that they share it. |
| **Count a clock if the machine is physical, if the operator vouches for it, or beside a declared second host** | Chosen. What can still go wrong takes a wrong flag, or two hosts that stop together. |

The rule follows that for [memos](bugs/a-restored-memo-let-an-old-disk-vote.md). `--trust-memory` is a flag of its own, since a live migration may stop clocks and restores nothing.

A copy with no clock that counts takes no confirmation, so it refuses the read and the gateway goes to the primary, which has a quorum confirm it.
A port with `hold: sync` on such a node uses [two hosts' leases](two-clock-lease.md) if they are on, and otherwise holds its bytes as `hold: output` does.

A reading of a neighbour's clock now names its host, and says whether it is trusted. 0.4.0 skips both fields and sends neither, so its clock does not count for a guest.
A development cluster trusts its clock, since all its nodes and clients would stop together.

## What it costs

These follow from the design, and were not timed. They hold for a guest or an arm64 machine with neither `--trust-clock` nor a second machine.

- A `bounded-staleness` read costs what a `linearizable` one does, after a refusal by the nearest copy. A cut-off site refuses it at once, and not at the end of the bound.
- Each reply under `hold: sync` waits for a cut and a quorum. With two declared hosts it waits for a round trip within the site.

## Tests

`TestAStalenessBoundRunsOutAtALoneNodeThatReachesItsPrimary`, `TestALeaseOnOneMachineRunsOutThoughItsClocksStop`, `TestAGuestTimesABoundOnlyBesideAClockThatCannotStopWithItsOwn` and
`TestOnlyANodeThatTrustsItsClockServesBoundedReadsItself`. No real guest was paused.
