# Two releases ran a job for one time

**How it showed.** A deploy added a flag to a job that had no `name`, and was still rehearsing when the job's time came. The old release ran the job, and the new one ran it again.

**Found by.** An independent review of `schedule`, and then a trial in `test/inprocess`.

**Cause.** A changed command makes a new job, which has no claims. Its times counted from the beginning of the deploy, but the old release serves until the end.

**Fix.** A release with a schedule records when it took over, and a new job's times count from then.

**Test.** `TestATimeThatFallsDuringADeployIsNotRunByBothReleases`.
