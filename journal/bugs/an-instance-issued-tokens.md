# An instance issued tokens that were later taken for forged

**How it showed.** Once its backup was restored as an ordinary service, a read with its token got 400.

**Found by.** An independent test of instances at 60fc4d91.

**Cause.** The gateway left out only the cookie.

**Fix.** It sends the blank token.

**Tests.** `TestAnInstanceIssuesNoToken`.

**Cost.** None.
