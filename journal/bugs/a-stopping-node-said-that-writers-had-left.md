# A stopping node still told writers that they had left

**How it showed.** A node stopped while no member of a service was up. A waiting read got `unavailable`, but five waiting writes got `client-left`. They had no effect, so only the code was wrong.

**Found by.** A tester of [the first fix](a-stopping-node-said-that-clients-had-left.md), on real processes.

**Cause.** A write outlives its client for a moment, in a context of its own, which dropped the cause. That fix's test sent only a read.

**Fix.** The cause is passed on.

**Test.** `TestAWriterIsNotSaidToHaveLeftWhenTheNodeStops`.
