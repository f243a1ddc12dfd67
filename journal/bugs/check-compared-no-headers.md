# `check` compared no headers

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** it recommended live readers for a link shortener that caches its redirects.

**Cause:** only the status and the body counted.

**Fix:** headers are compared, and learnt as noise one by one. Cookies, times and cache markers are left out by name, since they can agree by chance while noise is learnt.

**Cost:** data that shows only in such a header is still unseen.

**Test:** `TestOnlyWhatWasShownIsPassedOrOffered`.
