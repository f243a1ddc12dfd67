# A `delete` that failed stopped the service

**How it showed.** A `delete` waited for a primary while `recover` ran. It exited 1, and the recovered service stayed listed and answered nothing.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** It looked the service up by name at each try, and so retired the new incarnation. The catalog then refused to delete the old one.

**Fix.** It retires only the incarnation that it began with, and its errors say whether the service may have stopped.

**Cost.** None.

**Tests.** `TestADeleteThatIsRefusedStopsNoService`.
