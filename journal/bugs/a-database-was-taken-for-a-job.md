# `init --compose` took a database for a job

**Found by** a review.

**Cause.** A service with a command of its own, to which nothing in the file refers, is taken not to listen on its image's port. Such a service [had become a job by default](a-failover-repeated-a-slow-seed.md).
So `command: redis-server --appendonly yes` got `run: once` if the app had that host only in its code, and the deploy would have waited for it to exit.

**Fix.** A service stays up if its image has a store's port, and its command is only flags or the image's own program.

**Tests.** `TestADatabaseWithSettingsOfItsOwnIsNoJob`.
