# A drained or unfit primary waited for the nearest copy, though another was ready

**Found by.** Reading, and then tests.

**Cause.** The mover always chose the nearest copy. That could be one beside a voter whose vote cannot pass without the catalog, or one whose fetch of the image neither ended nor failed.

**Fix.** Such a copy comes last: the first while the catalog is down, and the second after 30 s. It is not called unfit, since a large image may only be slow.

**Cost.** The primary may go to a farther site.

**Tests.** `TestAnUnfitPrimaryHandsOverWithoutTheCatalog`, `TestADrainGivesUpOnACopyThatGoesOnLackingItsImage`.
