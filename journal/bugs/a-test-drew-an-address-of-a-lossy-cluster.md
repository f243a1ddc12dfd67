# A test drew an address that a lossy cluster had taken

**How it showed.** `TestATokenEndsAtEveryNodeAndEndsItsCalls` could not listen at 127.128.59.98: "cannot assign requested address".

**Found by.** That test, beside development clusters that lose packets.

**Cause.** `controltest.FreeAddr` and the tests of `test/apps` drew from all of 127.0.0.0/8. Such a cluster routes a block of 127.128.0.0/9 to a device of its own, and those addresses are then not local. The route to that very block had gone by the time we looked, and another was there.

**Fix.** They draw from 127.3.0.0 to 127.127.255.255, which no cluster uses.

**Cost.** None.

**Test.** None of its own. Any test with a catalog could meet it.
