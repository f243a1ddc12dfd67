# `key: host` took a host that was reserved for another tenant

**How it showed.** `bank.eu.DOMAIN` was reserved for one tenant. Another deployed a service named `eu` with `key: host`, and got that host's requests.

**Found by.** An independent test of tenants at 60fc4d91.

**Cause.** The rules for a tenant's hosts were applied to `hosts`, and not to the names that its keys take.

**Fix.** Such a deploy is refused if a key could have another tenant's reserved domain, a node's name, a name server's or the cluster's own.
As with `hosts`, a reservation that the operator makes later takes effect at the service's next deploy.

**Cost.** None.

**Test.** `TestKeysInTheHostTakeNothingThatIsReservedForOthers`.

**What is left.** The catalog has no claim on all the names under a host. So a deploy with `key: host` can race one that lists such a name, within one tenant or with the operator's own service.
