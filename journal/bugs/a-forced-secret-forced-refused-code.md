# A forced secret forced a refused release on instances

**Found by** an independent review of the fixes to releases.

**Seen:** a release was halted because it ignored an instance's data. After `stop`, `secrets set --skip-rehearsal --force` and `start`, the instance ran it, and answered with an empty list.

**Cause:** a change of secrets carries the service's current code, and the instance took `--force` to cover that too.

**Fix:** it covers only an instance that already has the code. Any other checks the release as usual.

**Cost:** if that check fails, the instance keeps its old secrets, and the command exits 1.

**Test:** `TestAForcedSecretForcesNoOtherCodeOnAnInstance`.
