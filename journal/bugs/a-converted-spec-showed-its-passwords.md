# A converted spec showed its passwords to every account

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** it had mode 0644, and a password in a URL got no note. Port ranges, `nocopy` and a key's mode were dropped in silence too.

**Cause:** only variables' names were looked at.

**Fix:** the file has mode 0600, values and commands are searched, and the other differences are named.

**Cost:** another account cannot deploy the file until it is given access.

**Test:** `TestInitFromComposeKeepsPasswordsFromOtherAccounts` and `TestSmallDifferencesAreKeptOrNamed`.
