# `recover` undid releases in silence

**Found by** an independent test of the operator's tools at 60fc4d91.

**Seen:** a service came back public, with a replaced secret, and the plan spoke only of writes. A recovered directory took sound instances back too.

**Cause:** the plan compared releases only if there was a primary. The copy's spec replaced the record's, and a sweep took any other release for an earlier one.

**Fix:** each copy says which release it has, and the plan names the later ones. Before a copy that lacks them serves, it gets a release with the reason `recover`, which keeps `private`, `sites` and a stop. That release gives no instance its code, and an instance refuses a release that it has left behind.

**Cost:** a service that becomes private in this way loses its queued routes. The lost secrets cannot be kept, since only the lost disks had them. The plan cannot tell which releases the logs hold, so it may name some that survive.

**Test:** `TestARecoveryNamesTheReleasesThatItUndoesAndKeepsTheirSafeguards`, `TestARecoveryPutsWhatItKeepsInTheSpecsText` and `TestRandomCommandsGiveAnInstanceOnlyWhatTheySay`.
