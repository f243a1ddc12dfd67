# A site that is cut off refused a browser's session reads

**How it shows.** A browser reads at `session`, with cookies and no header, at a site that is cut off with a copy. It gets 503, though the copy has all that it has seen. That breaks P50.
The same read is served if it has the header. Nothing is lost or answered wrongly.

**Found by.** The author of [a fix](a-browsers-cookies-passed-for-its-session.md), who recorded it as that fix's price. That fix stays, since the bugs that it ended were wrong answers.

**Cause.** Such a read is linearizable, because a browser may have seen more than its cookies say.

**Fix.** Browsers are served at one host, and [two more cookies show when the others cover the session](../browser-sessions.md).

**Test.** `TestACutOffSiteServesTheSessionReadsOfABrowserThatSendsOnlyCookies`.
