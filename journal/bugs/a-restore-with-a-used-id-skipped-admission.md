# A restore with a used request ID skipped admission

**How it showed.** A tenant posted a restore with a small spec and the ID of an old release. The old spec ran, with more
memory than its terms allowed and another tenant's host.

**Found by.** An independent test of tenants at 60fc4d91.

**Cause.** `History.Begin` took the known ID for a repeat, and dropped the spec that had been admitted.

**Fix.** The node chooses the ID of a restore's release. A restore in place is also admitted again just before it stops
the service, since terms may change while the state is rebuilt.

**Tests.** `TestARestoreInPlaceRunsOnlyWhatWasAdmittedAndShown`.

**Cost.** One more read of the catalog.
