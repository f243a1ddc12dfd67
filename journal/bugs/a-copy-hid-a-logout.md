# A copy hid a logout from the others

**Found by a review** of `readers: auto`. A logout by `GET` [commits a record at the primary](automatic-readers-trusted-too-much.md), so that the client's token outruns its agreements at every copy.

**Cause.** If the logout passed a copy, its reader gave the same redirect. A response on which the two agree gets the reader's version, and so the token lost the record.
That copy ended its own agreements, but another could still serve the client pages that it had seen before.

**Fix.** A response that may be a logout keeps the primary's version, unless its caller is a stranger, for whom nothing is recorded.

**Cost.** After each such redirect, the caller's reads go to the primary until the reader has caught up.

**Test.** `TestALogoutThatPassesACopyRaisesItsToken`.
