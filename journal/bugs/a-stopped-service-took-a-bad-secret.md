# A stopped service took a secret with which it could not start

**Found by** an independent test of releases at 60fc4d91.

**Seen:** `secrets set` succeeded and erased the good value. `start` and `rollback` then failed.

**Cause:** a stopped release had neither a rehearsal nor a trial start.

**Fix:** one that changes code or secrets is always rehearsed, in each instance too, unless it is forced.

**Cost:** an app that needs the network to start takes a secret while stopped only by force.

**Test:** `TestASecretThatKeepsTheAppFromStartingIsRefusedWhileItIsStopped`.
