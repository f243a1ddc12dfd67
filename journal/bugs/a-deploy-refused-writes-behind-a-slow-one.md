# A deploy refused all writes while it waited for a slow one

**How it showed.** A deploy began four seconds into an import of 75 s. For most of the import, each write of another client was held for ten seconds and then got 503.

**Found by.** A review of slow writes, on real nodes.

**Cause.** A deploy's last try at a drain holds new writes for longer than the request timeout, and a deploy makes five attempts. Once a write could last for five minutes, so could the outage.

**Fix.** After a try that fails, the deploy waits for the writes that are then running, and lets new ones run meanwhile.

**What is left.** If a fresh slow write is running at each of the first two tries, the third holds new writes as before.

**Test.** `TestADeployThatWaitsForASlowWriteRefusesNoOther`.
