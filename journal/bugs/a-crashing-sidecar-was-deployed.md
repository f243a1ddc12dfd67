# A release whose sidecar kept crashing was deployed

**Found by** an independent test of releases at 60fc4d91.

**Seen:** a worker exited after 0.7 s at each start. The deploy succeeded, and the service went down.

**Cause:** containers counted as ready at any moment when none was between two lives.

**Fix:** a container that is restarted passes its port and health check again. In a new release it must also outlast its earlier lives, and in a rehearsal all must run for two seconds.

**Cost:** up to two seconds in each rehearsal with sidecars. A switch in which a sidecar exits holds requests until that has proved itself. A sidecar whose first crash comes later still gets through.

**Test:** `TestASidecarThatIsStartedAgainMustBeReadyAgainAndStayUp`.
