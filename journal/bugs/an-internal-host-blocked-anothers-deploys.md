# Any tenant could stop the deploys of another's `key: host` service

**How it showed.** A stranger deployed with `hosts: [x.shop.internal]`. Every deploy, rollback and restore of `shop` was then refused, since that host "would name an instance".

**Found by.** An independent test of tenants at 60fc4d91.

**Cause.** The check counted the names by which services call each other, though no claim steers those calls.

**Fix.** It leaves them out, and refuses no release for keys that the serving one already has.

**Cost.** None.

**Test.** `TestAStrangersInternalHostStopsNoDeploy`.
