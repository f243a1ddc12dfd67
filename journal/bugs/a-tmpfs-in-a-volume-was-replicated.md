# A Compose file's tmpfs inside a volume was replicated

**How it showed.** `init --compose` dropped `tmpfs: [/data/tmp/pids]` without a word. The app's pid file was replicated, and after one failover the app would start at no copy.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** A tmpfs was taken to lie outside `state`, where all is in memory anyway.

**Fix.** The app's becomes `scratch`. A sidecar's, or one that has a volume inside it, is listed among the differences, and so is a `hostname` that changes.

**Cost.** None. Specs that were written earlier need the line added by hand.

**Tests.** `TestInitFromComposeKeepsATmpfsOutOfTheState`.
