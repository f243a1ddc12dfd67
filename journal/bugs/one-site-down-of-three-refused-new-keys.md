# With only 2f+1 sites, one that is down refuses every new key (open)

**How it showed.** One of three sites was off. Old keys served, and each new one got 503 until it returned. No page said so.

**Found by.** An independent test of the core at 73141ac5.

**Cause.** An instance answers only once it has members at 2f+1 sites. A census rests on that: it takes a key for unused unless disks have been lost at so many.

**Tried.** A founding was content with f+1 sites while no more were up. The test below passed. It was not kept. By reading, such an instance stops at the loss of either site, and a directory that has gone back could miss it, so that a used key would begin empty.

**Test.** `TestANewKeyIsMadeWhileOneOfThreeSitesIsDown`, an expected failure.
