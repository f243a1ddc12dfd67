# A restored service was down behind other services' copies

**How it showed.** A service of 20 MiB was restored in place while two others were copied over its link. It gave 503 for
all of the 82 s watched.

**Found by.** An independent test of a cluster under stress at 60fc4d91.

**Cause.** Its first copy asked for a permit like any repair.

**Fix.** A deployed service that can take no write until it has spread begins its copy without a permit. That covers
`recover` too. A first deploy still waits.

**Tests.** `TestAServiceThatIsDownAsksForNoPermit`.

**Cost.** Such copies can exceed a link's permits, and slow the others.
