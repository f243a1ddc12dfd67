# A restored service was down behind other services' copies

**How it showed.** A service of 20 MiB was restored in place while two others were copied over its link. It gave 503 for
all of the 82 s watched.

**Found by.** An independent test of a cluster under stress at 60fc4d91.

**Cause.** Its first copy asked for a permit like any repair, and always for the nearest site.

**Fix.** A deployed service that can take no write until it has spread tries each other node when a permit is refused,
and goes without one if no link is free. That covers `recover` too. A first deploy still waits. The first attempt only
waived the permit: the copy then shared the crowded link, and the service was down for 55 and 79 s.

**Tests.** `TestAServiceThatIsDownGoesWithoutAPermitOnceItHasTriedElsewhere`,
`TestAServiceThatIsDownCopiesWhereItCanSoonest`.

**Cost.** Its standby may be at a farther site, and its copy can exceed a link's permits.
