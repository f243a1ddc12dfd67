# A revoked token worked while the catalog was sealed

**How it showed.** The catalog was rebuilt while the only node that knew of a revocation was down. The token read the tenant's services.

**Found by.** A review of the known issues at 60fc4d91.

**Cause.** Half of the nodes could vouch for a token, though a seal says that their records may be incomplete.

**Fix.** No tenant's token is admitted while the catalog is sealed. [A restore without notice](a-revocation-that-every-disk-forgot.md) remains.

**Tests.** `TestATokenStaysRevokedWhileTheCatalogIsSealed`.

**Cost.** Tenants' commands, `proxy` included, exit 4 until the catalog opens. Their services go on.
