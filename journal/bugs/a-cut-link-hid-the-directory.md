# One cut link made a gateway refuse healthy keys

**How it showed.** With only its link to the directory's primary cut, a gateway gave 503 for every key that it had not
seen.

**Found by.** An independent test of instances at 60fc4d91.

**Cause.** Only the leader answers, and it was only called directly.

**Fix.** A call to a node that seems down goes through the directory's other members.

**Tests.** `TestAGatewayGoesAroundACutLinkToTheDirectory`.

**Cost.** While a member is really down, a search for the leader makes a few more calls.
