# A tenant used up the ACME account's rate limit

**How it showed.** At an authority that allows an account two orders, one tenant's two hosts left another's without a certificate.

**Found by.** Not recorded. It was listed as a sibling of [the flood of events](a-tenant-pushed-out-others-events.md).

**Cause.** All certificates were ordered from one account.

**Fix.** Each tenant has an account of its own, which is registered at its first order and kept in the catalog. The operator's services keep the old one.
An authority limits new accounts too, so a tenant that cannot get one uses the operator's until it can. Certificates and challenges are stored where they were, so nodes of 5eba9b2 serve and answer them.

**Cost.** Two small files in the catalog for each tenant, which outlast it. A higher limit that an authority has granted to the old account, or a CAA record that names it, does not cover tenants' accounts.
A renewal no longer names the certificate that it replaces, which another account may have ordered, and so loses any exemption from limits that rests on that.

**What remains.** An authority also limits certificates by domain, so tenants share that for `NAME.domain`, unless the operator brings a wildcard. certmagic begins about one order a second at a node, whoever's it is, so many new hosts delay another's.
Nodes of 5eba9b2 order from the old account. This has run only against the tests' authority.

**Tests.** `TestATenantsHostsLeaveAnotherTenantItsCertificate`, `TestATenantThatIsRefusedAnAccountStillGetsItsCertificate`.
