# `check --write` replaced a route's stated level

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** an old logo was served after a new one was saved.

**Cause:** an offer replaced any item with its pattern.

**Fix:** nothing is offered at or below a route with its own level, and a stated `readers` is only lowered.

**Cost:** remove `readers: none` to have it written.

**Test:** `TestWhatCheckWritesIntoASpec`.
