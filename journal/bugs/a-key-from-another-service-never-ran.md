# A key that another service passed on never ran

**How it showed.** An app passed its gateway's key on to another service on Driftwell, as the documents invite it to, and got `in-doubt` for a write that had never been sent.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** A gateway's key names a version, by which the ledger tells one that it never saw from one that it may have forgotten. A key of any other incarnation was taken for one from before a
recovery, and its version was compared with this service's. That was wrong for real predecessors too, since versions may begin again: a forgotten key could run twice.

**Fix.** The gateway knows from the catalog which incarnations the service was recovered or restored from, and marks their keys. Such a key without a record is stale once the ledger has
forgotten any of its own. Any other is a client's. While older nodes remain, whose gateways mark nothing, unmarked keys are treated as before.

**Cost.** After a recovery, a retry with the key that a 504 named gets `in-doubt` more often where it could have run. A service that an earlier version restored into another name or cluster does not know its source.

**Tests.** `TestAKeyThatAnotherServicesGatewayMadeIsANewKeyHere`, `TestAnInheritedKeyThatIsForgottenDoesNotRunAgain`, `TestOnlyAPredecessorsKeyIsInherited`.

**Review.** An independent review found that a restore wiped the ledger's note that it had forgotten keys, so a source's forgotten key ran a second time. The note is now kept: `TestARestoredLedgerKnowsThatItHasForgottenOwnKeys`.
A service that 5eba9b2 restored lacks it until it has forgotten a key of its own. By reading, a mixed cluster refuses where it cannot tell.
