# Jobs that run once

**The problem.** Docker runs a Compose job at `up`. A spec ran it at every start, so a seed could erase data at a failover. `init` guarded against that with lists of
commands that are safe to repeat. They failed both ways: a seed named `migrate.sh` passed, and a harmless `warm-cache` was refused. No list can see inside a program.

**The design.** A job with `at_deploy` is left out of a start once the volume records its success, under a hash of its image and command. The lists are gone.

| Option | Why not |
|---|---|
| A field in the release history | Backups and restores drop the history, so a restore would have run the seed on the restored data. The record is a file of its own, which they keep. |
| Run jobs only in a trial start, with no record | A restart, a new secret and a rollback each have one. |
| Know a job by its name too, or by its `env` and `files` | Renaming a seed, or editing a setting that an anchor shares, would have repeated it. |
| Make every job end within the trial start | In a Compose file, a worker with no `restart` looks just like a job that nothing awaits. Its deploy would have timed out. |

These were judged by reading, and not built.

**What went wrong at first.** A rollback was refused for "not looking at the existing data". That check compares a start with the last one, in which the migration had opened
the data. A start that runs such a job is no longer kept for comparing.

**What it costs.** None of this was timed.

- A job that [is named like a worker](bugs/a-failover-repeated-a-slow-seed.md) starts again if a failover interrupts it. A worker that exits with status 0 by itself stays down until its image or command changes, as it would under Docker.
- While such a job has not ended, a standby's container is not used, since that was made without reading the record.
- New migrations in mounted `files` do not run a job whose image and command are the same. Such a job should go without `at_deploy`.
- A job's writes outside the state, say to another service, are repeated if its release fails and is deployed again.
- `deploy --import` needs a choice for each job, and the spec needs cluster version 5.

**Tests:** `TestAComposeFilesPasswordsAndJobs`, `TestAJobIsDueOnceForEachImageAndCommand`, `TestNothingMakesAJobRunAtEveryStart`.
