# Checks that had been eased

**The problem.** Seven changes had eased tests, and one check had always been smaller than its promise. Each test was compared with its form before that change.

**The choice.** A strict check that the product fails is an expected failure, beside the eased one, which still guards what the product does.
One that must wait out two minutes on a cluster runs in `make slow-bugs`. One whose verdict depends on the machine's load has a target of its own.
Neither is in `make test`. All runs below were single ones, on a busy machine.

| Eased by | The strict check | Its state |
|---|---|---|
| 2d99cc52 | The stages run side by side, on a starved machine. | `make test` runs them side by side again, but keeps cores free for each cluster. `make test-starved` admits four times as many jobs, within the same bound on nodes. **It has not been run.** Its likely failures are a known issue: `TestAnAppOnAVeryStarvedMachineIsRefusedNothingThatItCouldServe`. |
| 180c281a | After a catalog's restore, a service goes on, or stays deleted, by itself. A host leads to its live service. | Fails. The first and the last had expected failures on records alone, and the second had none. Both cluster tests now also run with no operator, in `make slow-bugs`: `TestAServiceThatHasMovedToANewMachineOutlivesAnOldRecordByItself` and `TestAServiceThatWasDeletedAfterARestoreStaysDeletedByItself`. |
| 2c053e8a | Sites that are long cut off take and deliver a write. | Fails with 503, as `TestSitesThatAreLongCutOffTakeAndDeliverAFreshWrite` already showed. The cluster test is back in its old order, with keys of 24 s, in `make slow-bugs`: `TestSitesTakeAndDeliverAWriteThoughTheLedgerAgesWhileTheyAreCutOff`. `queue-expiry` still expects those refusals, since a scenario cannot be an expected failure. |
| e8f56169, e9614405 | Measuring hosts halves the starved writes. A starved voter costs 3 s of writes. `noisy-hosts` stalls by 50%. | The scenario was already back at 50%, and the two bounds were expected failures. At a stall of 70% the bound was still 4 s. The product takes just that, 4,720 writes: `TestACripplingSpellAtTheNearCopyStarvesThreeSecondsOfWritesAtMost` is a new expected failure. |
| e3180255, 638cb56c | Each limp gets its verdict. Trouble that follows the load moves it once. | The second was an expected failure. The soak demands a verdict only on each storm's first limp. The rest fail in virtual time, which is a new known issue: `TestEachOfSeveralLimpsInTurnIsFoundAsSoonAsTheFirst`. The two pull against each other, since a new fault looks like one that has followed the load. |
| d07dddb2 | A linearizable crowd draws the primary, without the catalog and over a shared link. | Both tests had come back with a pin. Without it the primary stays, which is a new known issue: `TestALinearizableCrowdDrawsThePrimaryWithoutAPin`, in `make slow-bugs`. By calculation the reads would gain nothing, and each write 10 ms. |
| 668b1ad8, 8a76b049, a33abb07 | On stock kernels: the usual waits, 4,000 steps, and a tutorial with three sites. | The steps were already back. `STRICT=1 KVM=1 make stock-kernels` restores the rest. **It has not been run.** Emulation keeps its longer waits. The skips on 6.1 stay: they test tenants, which a node refuses there. |
| 5a2f12ed | After a killed write, a copy has what the app reads and nothing vanishes, with no restart. | Both fail, since the restart is the cure for the vanishing. That is a new known issue: `TestAKilledWriteToASetIDFileNeedsNoRestart`. |
| never | The promises hold at 6,000 requests a second, 8 GiB and 70 sites. | `make promises-scale` has those sizes. **It has run only at 300 a second, 64 MiB and 6 sites,** where both levels held over some 13,000 attempts each. |

## What remains

- 180c281a and 2c053e8a also deleted or renamed 20 and 38 tests. Only their names were compared with today's. Most were of hearsay, clock readings and recovered ages, which went with them.
- `TestAStrainedCopyLendsItsVoteToItsNeighbour` fails at its old strain of 10%, with peaks of 40%. That is the bug of `TestAMildSpellAtTheNearCopyStarvesFewWrites`, and took 23 s to show, so it was not added.
- At full size the checker keeps every attempt in memory, and its app takes one lock for all writes. Either may be the limit, and a run that misses the rate is inconclusive.
  A kernel's tracepoint also takes at most 64 programs, so not all of 70 nodes on one machine can attach theirs.

**The cost.** `make test` gains two expected failures in virtual time, of about a second or less. No product code changed.
