# Sleep killed the second of two programs, and a sidecar that was not done

**Found by** an independent test of releases at 60fc4d91.

**Seen:** the service slept as the first of two scripts exited. A `run: until-done` sidecar that only waited never finished.

**Cause:** sleep waited only for the programs that were running as it fell due, and took all that were there at the app's start for servers.

**Fix:** it waits until no program has run for three seconds, and for such sidecars. It excuses only the next `sleep` of a script that was already in one as the app became healthy.

**Cost:** an app that keeps starting programs stays awake for up to an hour more.

**Test:** `TestSleepWaitsForJobsAndNotForTimers`.
