# `validate` took routes that could not match what was meant

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** `GET /confirm/*` under `writes` was accepted, so those requests stayed reads.

**Cause:** the pattern's syntax takes such characters letter for letter.

**Fix:** `spec.ParseNew` refuses them, and foreign hosts, in a file that a user gives. Stored specs and restores go through `Parse`, which does not.

**Cost:** such a spec must be edited before its next deploy.

**Test:** `TestOnlyANewSpecIsRefusedForARouteThatCannotBeMeant`.
