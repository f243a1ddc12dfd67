# A migration started before its database

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** the deploy of a file with one `env_file` for all services failed.

**Cause:** a guessed need gave way only to a direct `depends_on`.

**Fix:** a guess counts only if it makes no cycle, and those for stores are taken first.

**Cost:** none.

**Test:** `TestASharedEnvFileDoesNotUpsetTheOrder`.
