# Deploys that raced passed a tenant's limit on instances

**How it showed.** Four deploys at once gave a tenant 28 instances, of 10. A key and a host could race for one name in
the same way.

**Found by.** An independent test of tenants at 60fc4d91.

**Cause.** Both rules were checked against a mirror, before the release began.

**Fix.** [The catalog checks them](../shares.md) in the transaction that changes the record.

**Tests.** `TestChangesThatRaceDoNotPassATenantsLimitOnInstances`, `TestOfAKeyAndAHostThatRaceForOneNameOnlyOneGetsIt`,
`TestAReleaseThatReservedNothingGoesWithoutWhatHasPassedToOthers`.

**Cost.** A new field in the record, from cluster version 4.
