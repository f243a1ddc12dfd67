# A recovery made queued writes expire

**How it showed.** In the scenario `fork` an operator chose the history that had every write. 279 queued writes, some 14 s old and good for twelve hours, were then listed as expired and never ran.
The documents admitted it.

**Found by.** The black-box check, in `fork`, which somebody who wrote none of the product had added.

**Cause.** A holder gave up a write as soon as its service had another incarnation, without asking whether that was the same service, recovered. It did so too while a rival of that name awaited the operator's choice.

**Fix.** A holder delivers to an incarnation that was recovered from the write's own, and waits while the name is contested. The recovered ledger may be younger than the age that the write carries, and would
then run it again after forgetting its key. So that age is dropped, and the write is dated by counting back from the new ledger's, as for a site that was cut off (I13).

**Cost.** A write that had run in what the recovery lost, and that a holder still has, runs again, as a retry of it would. One more refusal before a delivery, if the catalog has no age of the new ledger yet.
Writes still expire at a recovery until every node is upgraded, since an older holder would tell clients that they will never run.

**Tests.** `TestAWriteThatWaitsOutlivesARecovery`, `TestARecoveryThatTakesTheLedgerBackRunsNoWriteTwice`, and the scenario `fork`.

**Review.** An independent review read the ways in which a write could now run twice or in another service, and found none. It did find that a write still expired if no clock could date it: when its holders' machines had restarted,
or the operator took longer than its lifetime, in any service old enough to have forgotten a key. So the founder now puts the salvaged ledger's age in the catalog, and a write keeps its own age up to that
(`TestAWriteOutlivesARecoveryThoughNoClockCanDateIt`, `TestTwoRecoveriesRunNoWriteTwice`, `TestARecoveryTellsTheAgeFromWhichItsLedgerGoesOn`).

A second review found that the age was also told after a choice between two histories that only their members knew of, so that a write could run twice. No recovery with `--from` now tells one (`TestARecoveryFromAChosenCopyTellsOfNoAge`).
The catalog also keeps the ages of earlier recoveries, and a write goes by the least since it was accepted (`TestAWriteOutlivesTwoRecoveriesThoughNoClockCanDateIt`).
A third review read those ages for missing, abandoned and repeated recoveries. An age that is missing counts as zero, so none dates a write too late.

**Without a recovered age** a write still needed a clock, as after `--from`. To tell the chosen ledger's age there too ran a write twice in `TestAChoiceOfHistoryRunsNoWriteTwice`.
Now that [dates name their history](a-restored-ledger-was-younger-than-its-dates.md), a holder that is refused tries the write's own date, which counts only if the recovered ledger has its milestone (`TestAWriteOutlivesAChoiceOfHistoryThoughNoClockCanDateIt`).
That costs one more refusal.

**What remains.** If the ledger lacks that milestone, or the date is from before the upgrade, and no age was told, the write needs a clock. Without one it is listed as expired (`TestAWriteOutlivesTheLossOfItsDateThoughNoClockCanDateIt`).
It may have been dated in one history, and have run in the other at any age since they parted. No age is told after `--from`, a recovery that failed half way, or one of a group that has had a restart.

**Since then.** Clocks, recovered ages and the leap are gone: [only the ledger's stamp dates a queued write](../stamps.md). No write runs twice in these ways, and the owner can run one that has expired.
