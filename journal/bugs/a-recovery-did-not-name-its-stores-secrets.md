# A recovery did not say that its store's secrets might be lost

**Found by.** Reading the code. It was not run on real processes.

**How it would show.** A release names a store of its own, and sets that store's secrets. `recover` goes on from a copy that lacks the release. It [keeps the store](a-recovery-archived-what-was-not-to-be.md),
but has the copy's secrets, so nothing is archived. Only `status` and the event `archive-lagging` then say so.

**Cause.** Secrets are kept only in a service's copies and in its archive. Those copies are lost, and that archive needs these very secrets. So no node can supply them.
To go back to the copy's store would send data where its owner no longer wants it.

**Fix.** The plan names the two secrets before the operator confirms it, and so does the restore of a backup that is given such a store. They must still be set again.

**Test.** `TestAPlanNamesTheSecretsOfAStoreThatTheCopyMayLack`.
