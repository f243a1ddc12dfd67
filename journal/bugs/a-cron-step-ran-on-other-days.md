# A step in a day field ran a job on other days than cron would

**Found by** an independent test of releases at 60fc4d91.

**Seen:** a line that names Tuesdays in cron ran on a Saturday.

**Cause:** cron wants both day fields to match if either begins with a star. The library forgets the star if it has a step.

**Fix:** `deploy` refuses a line on which the two rules differ. Following cron would have changed the days of deployed jobs, since nothing stored says which rule a job was deployed under. Restores and rollbacks still accept the line. Cron's rule was taken from the report, and no daemon was run.

**Cost:** such a spec must be edited before its next deploy.

**Test:** `TestDaysThatCronWouldCombineOtherwiseAreNoticed` and `TestDeployingAgain`.
