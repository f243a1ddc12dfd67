# A repeated flag was dropped

**How it showed.** `init --state A --state B` kept only B. For Redmine that left out the database. `--secrets`, `--import` and every other flag with one value did the same.

**Found by.** A trial of real apps.

**Cause.** The flag library keeps the last value.

**Fix.** `--state` takes a list. Every other flag refuses a second, different value, or a second value for one key. `node` and `catalog` still take the last, and say so, since operators override a unit's flags in that way.

**Tests.** `TestNoRepeatedFlagIsDropped`.
