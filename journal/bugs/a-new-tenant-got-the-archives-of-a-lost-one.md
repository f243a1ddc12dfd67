# A new tenant got the archives of a lost one

**Found by.** A review of the tenants' code.

**How it showed.** By reading: after the loss of the catalog, a new tenant could list, restore and erase the archives of an earlier one of its name.

**Cause.** An archive knew its owner only by name.

**Fix.** Each new account has a random identity, which its archives store. `--reopen` gives none, and so owns all under its name.

**Test.** `TestANewAccountDoesNotOwnTheArchivesOfALostOneOfItsName`.

**Cost.** A field in a tenant's record. An account that 60fc4d91 has made or changed has no identity.
