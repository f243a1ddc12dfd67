# A move to a site chose the copy that had no vote

**How it showed.** A site had two copies, of which one voted. With the catalog down, `move` to that site waited until it came back, though the voter could have taken over at once.

**Found by.** A tester who attacked the fix for two voters at one site, on real processes. That fix had made the wait.

**Cause.** The plan named the site's first copy.

**Fix.** It names the one that votes, if there is one.

**Cost.** None.

**Tests.** `TestAMoveToASitePrefersTheCopyThatVotes`.
