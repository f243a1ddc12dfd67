# A redirect passed for one to itself

**Found by** independent tests at 168e7f81. A write with a key got 422 after a redirect to its own path at another host, or from `/a/b/` to `../`. One from `NAME` to `NAME.domain` was replayed for ever.

**Cause.** A saved redirect is compared with a later request without its host, and by the end of a relative path. So these looked like redirects to the request itself, which a changed retry must not be taken to follow.
The rule that numbers such a hop used another comparison, and left them out.

**Fix.** A redirect to any of the service's hosts gets a hop's number whenever its own request would pass for the next. Making the comparison exact would have needed the first URL in the ledger.

**Cost.** Those `Location`s gain `driftwell-hop=N`.

**Test.** `TestAWriteFollowsARedirectThatLooksLikeItself`.
