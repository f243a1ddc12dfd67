# A revoked token works for about a second at a node with two bad links

**Found by** an independent test of the operator's tools at 0b975d79.

**Seen:** `token revoke` exited 0 with no warning. For up to a second after that, new `exec` commands with the token ran and wrote to the state, for five tokens of six. `export` worked too.

1. Start three sites, and deploy a tenant's service at `b`.
2. Run `dev cut c catalog` and `dev cut c a`, and wait three seconds.
3. Revoke the tenant's token through `a`.
4. At once, use it through `c`.

With only the first cut, all six were refused. [The page](../../docs/reference/security.md#tenants) says that no live node admits the token once the command returns. It excepts a node that is cut off from its peers, but `c` still reaches the primary.

**Cause:** `editTenant` tells only the nodes that it reaches itself, and succeeds with a majority. `c` learns of it from `b` a little later.

**Fix:** it has its peers pass the record on to the nodes that it could not tell.

**Test:** `TestARevocationReachesANodeThatOnlyOthersCanTell`.
