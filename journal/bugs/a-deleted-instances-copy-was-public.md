# A deleted instance's copy was public, and had its service's secrets

**How it showed.** After `delete shop/ada`, `restore shop/ada --at now --name look` made a service that any client could
read, with the secrets of `shop`, which still ran. The restore of that instance's backup was public too. Neither warned.

**Found by.** An independent test of restores at 9f3baf04.

**Cause.** A copy had a fork's defaults only while its source's own name existed. An instance's spec and secrets are
its service's, and those outlive it.

**Fix.** For an instance, the command asks whether its service exists.

**Cost.** A script that makes a live service of a deleted instance needs `--live`.

**Test.** `TestADeletedInstancesCopyIsAForkWhileItsServiceExists`.
