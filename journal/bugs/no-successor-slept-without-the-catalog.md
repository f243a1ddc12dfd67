# No successor slept while the catalog was down

**How it showed.** Six nodes had 120 services, and lost the catalog and then a site. 110 s later no app ran, but all 120 new leaders had their copies open, and all 120 witnesses were awake.
The survivors had 2,400 goroutines, against 570 before.

**Cause.** A leader was not suspended until the catalog had its hints. Before each try, about every 11 s, it had its voters confirm it, and any message keeps a witness awake.

**Fix.** Without the catalog a leader is suspended all the same. Its member remembers what is owed, and opens the copy again once the node is connected. The app stays stopped.

**Tests.** `TestASuccessorSleepsWithoutTheCatalogAndPublishesWhenItIsBack`.
