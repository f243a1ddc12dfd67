# A trusted proxy passed on a client's forged headers

**How it showed.** Behind a load balancer that sets only `X-Forwarded-For` and `-Proto`, a client's own `Forwarded` or `X-Forwarded-User` reached the app.

**Found by.** Reading the code.

**Cause.** Every forwarding header from a trusted proxy was believed.

**Fix.** Only those two are, and those that `--trusted-headers` names.

**Tests.** `TestOnlyNamedProxiesAreBelieved`.

**Cost.** Operators must name any others that their apps use.
