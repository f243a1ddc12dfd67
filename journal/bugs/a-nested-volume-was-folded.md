# A volume was folded into the one around it

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** a cleaner deleted a database that it had not mounted, and a seed hid the image's modules.

**Cause:** a mount inside a state directory was dropped.

**Fix:** that is refused if the outer one is shared or seeded, or the inner one read-only. Nested state directories would be exact, but change the volume's layout.

**Cost:** such a file is refused even if the image has nothing at the inner path.

**Test:** `TestANestedVolumeIsFoldedOnlyIfThatChangesNothing`.
