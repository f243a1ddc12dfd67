# A new queued write waited three seconds for its repair

**How it showed.** `TestEveryAcceptedWriteRunsOnceUnderCrashes` lost a write with `SEED=12420804209058803892`, in one run of five. Its first holder lost its disk 50 ms after accepting it, and was back 20 ms later. The second lost its own 3.3 s after that.
That is two lost disks at f = 1, but the time between them should have been enough.

**Found by.** CI, with a random seed. The package had not changed.

**Cause.** A second holder left a new write alone for three seconds, since its acceptor might still withdraw it. It did so even when it could see that the other holder had restarted.

**Fix.** It copies the write at its next sweep if any holder has restarted.

**Test.** `TestANewWriteIsCopiedAsSoonAsItsOtherHolderReturnsEmpty`.
