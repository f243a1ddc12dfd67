# A rollback undid itself

**How it showed.** `rollback` was run while the same rollback was pending, with a node down. It put the bad release back, and succeeded.

**Found by.** Not recorded.

**Cause.** A request that joins an equal one leaves no ID in the history. The command went on to another node, as it does when some have not heard or one is lost, and there "the last other release" was now the bad one.

**Fix.** The command first asks which release is current, and every try goes back from that one. When it exits 4, it names the `--to` with which to repeat it.

**Cost.** One more call, and the field `from` in the request. An older node ignores that, and an older command sends none.

**Tests.** `TestARollbackThatIsRepeatedAtAnotherNodeDoesNotRollForward`.

**Review.** An independent review found that a rollback which was recorded, and then lost its primary for ten seconds, ended with the next node's "no primary", exit code 1 and no warning. The next primary carried it out, so a repeat would have undone it. It now exits 4 and warns, as it does if its node is lost (`TestARollbackThatLosesItsPrimaryWarnsAgainstARepeat`).
