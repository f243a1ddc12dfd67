# Going back undid a service's safeguards

**How it showed.** A service had been confined to Paris and made private. `fork --at` an earlier time put its data in London, and `restore --at` made it public.
After a deletion, a restore brought back a password that had been replaced.

**Found by.** Reading what else a spec takes back, and then real processes.

**Cause.** The whole spec went back. The present secrets were known only while a primary answered.

**Fix.** The latest release comes from the primary, or else from the archive. Its secrets, `archive`, `sites` and `private` stay. `--spec` still overrides the last three.

**Test.** `TestGoingBackKeepsTheLatestSecretsSitesAndPrivacy`.
