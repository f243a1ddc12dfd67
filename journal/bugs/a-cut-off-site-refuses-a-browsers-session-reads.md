# A site that is cut off refuses a browser's session reads (open)

**How it shows.** A browser reads at `session`, with cookies and no header, at a site that is cut off with a copy. It gets 503, though the copy has all that it has seen. That breaks P50.
The same read is served if it has the header. Nothing is lost or answered wrongly.

**Found by.** The author of [a fix](a-browsers-cookies-passed-for-its-session.md), who recorded it as that fix's price. That fix stays, since the bugs that it ended were wrong answers.

**Cause.** Such a read is linearizable, because a browser may have seen more than its cookies say.

**Not fixed.** What was tried is the code before that fix: a further cookie said when the others covered the whole session. It gave wrong answers in three ways.
By reasoning, no cookie can do better while a service has two forms of its name: a read at the one is the same whether or not the browser has just written at the other.
To try: let the spec say that browsers use only one origin, refuse them at the others, and go by cookies there. `Clear-Site-Data` would still need a cure.

**Test.** `TestACutOffSiteServesTheSessionReadsOfABrowserThatSendsOnlyCookies`, an expected failure.
