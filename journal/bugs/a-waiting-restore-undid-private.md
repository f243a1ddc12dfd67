# A restore that waited at its prompt undid `private`

**How it showed.** A deploy made the service private while a restore waited for its confirmation. The restore then made
it public again.

**Found by.** An independent test of tenants at 60fc4d91.

**Cause.** The safeguards were put into the spec before the prompt, and the node took that spec back unchecked.

**Fix.** The command sends a sum of the spec that it was shown, and the node refuses if it would now show another. A
request without that sum must have the present safeguards.

**Tests.** `TestARestoreInPlaceRunsOnlyWhatWasAdmittedAndShown`.

**Cost.** An older command cannot drop a safeguard with `--spec`.
