# One service in a hundred begins two copies as its demand first swings (open)

**Found by.** `make placesim`. At 6258d9af it was 6 of 600 active services, each once, between its second and fourth minutes.

**Cause.** Its first copy is wished for from the start, but begins only after demand has shifted, probably for want of a permit. The new region's first copy is then exempt from the pacing, as a flash crowd's must be.

**Tried.** No exemption within 150 s of another copy. That left one such service of the test's two, and would hold a crowd's copy up for as long. It was not kept.

**Test.** Expected to fail: `TestAFleetBeginsOneCopyEachAsItsDemandFirstSwings`.
