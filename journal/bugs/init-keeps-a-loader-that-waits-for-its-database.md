# `init --compose` keeps a loader because of how it names its database

**How it showed.** A service `tables` makes a database's tables anew. In each of these forms it was kept, with only the note that it runs at every start.
After a deploy, an order and a power cut at the primary, the acknowledged order was gone.

- It is awaited, has `restart: "no"`, and runs `/wait-for-db.sh db python3 /create_tables.py db`.
- It has `restart: "no"`, and runs `python3 /create_tables.py --drop --host db-server`.
- It has `restart: on-failure` and no `depends_on`, and runs `python3 /create_tables.py -h db`. A spec is also written for `psql -h db -f /demo.sql`.

**Found by.** An independent test of Compose files at 6258d9af.

**Cause.** There are three, one for each form. `seemsRepeatable` (internal/compose/jobs.go) passes a whole step for the word `wait`, though the script runs the rest of its line.
`seemsWorker` (jobs.go) finds `server` in another service's name, and that outranks `restart: "no"`. `findAddresses` (internal/compose/services.go) knows no `-h db` or `--host db`, so the job seems to call nobody.

**Fix.** All three let a word, or the lack of one, vouch for a job. Now only what it runs can. The image's entrypoint and command are joined with the file's, and split into steps. Known launchers such as `bundle exec` are taken off each, and the rest must match a listed command whole. The name of a service can only count against it.

**The trade-off.** No rule can both refuse every loader and convert every harmless file that 60fc4d91 converted: `command: /prepare` is the same text whichever the program is. These were the choices.

| Rule | Why not |
|---|---|
| Trust `service_completed_successfully`, since Docker repeats such a job at each `up` | People type `up` once and reboot for years. The first form above is awaited. |
| Refuse all but `restart: always` | It turns away every migration, and the Rails example. |
| Make an unknown service `run: always` | A loader would exit, and so restart the service and run again. |
| Record that a job has run | It needs a new stored format, and a seed would still erase imported data. |

**Cost.** A worker with a command of its own and no `restart` used to pass by its name, and now needs `restart: always`. Known commands that were refused, such as a migration that nobody awaits, now convert.
Two guesses remain, because files that need them are common: a script whose whole name is `migrate` or `worker`, and an image that nothing in the file links to the others.

**Tests.** `TestNoWordVouchesForAJob`, `TestAJobThatRunsOnlyKnownCommandsIsKept`, `TestASeedThatIsNamedLikeAMigrationIsRefused`, `TestAJobIsNotTakenForAServerBecauseItsImageIsUnread`. `TestALoaderThatOnlyItsCodeGivesAwayIsRefused` and `TestAHarmlessJobOfAProjectsOwnIsKept` are expected to fail.

[A record in the state](../deploy-jobs.md) has since replaced those refusals and their tests.
