# A restore overfilled the ledger, and writes were refused

**Still open.**

**How it shows.** A service that had never refused a write was restored in place. The command exited 0 with no warning, and most writes then got 503 `full` for two thirds of `idempotency.keys`, which is a day by default.

**Promise.** A restored service gives 503 only until its app has started and its state has been copied (docs/archive.md).

**Found by.** An independent test of the operator's commands at 60fc4d91, on real processes.

**Steps.**

1. Deploy with `limits: {ledger: 512KiB, saved_answer: 1KiB}` and `idempotency: {keys: 30s, answers: 1s}`.
2. Send 300 writes a second for 80 s, each with its own key. All get 200.
3. Restore in place to 41 s ago, and send a write every 2 s. Ten of twelve were refused.

After a restore to 2 s ago, none is refused.

**Cause.** `Ledger.RollBack` adds the present keys to all that the ledger had at that moment, even those that have expired since, and its age goes back too. So it can need twice its usual room, and nothing compares that with the budget.

**A possible fix, not tried.** Advance the restored ledger's age to the later one's, or keep carried keys outside the budget.

**Tests.** None yet.
