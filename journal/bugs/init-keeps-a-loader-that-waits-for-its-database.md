# `init --compose` keeps a loader because of how it names its database

**How it showed.** A service `tables` makes a database's tables anew. In each of these forms it was kept, with only the note that it runs at every start.
After a deploy, an order and a power cut at the primary, the acknowledged order was gone.

- It is awaited, has `restart: "no"`, and runs `/wait-for-db.sh db python3 /create_tables.py db`.
- It has `restart: "no"`, and runs `python3 /create_tables.py --drop --host db-server`.
- It has `restart: on-failure` and no `depends_on`, and runs `python3 /create_tables.py -h db`. A spec is also written for `psql -h db -f /demo.sql`.

**Found by.** An independent test of Compose files at 6258d9af.

**Cause.** There are three, one for each form. `seemsRepeatable` (internal/compose/jobs.go) passes a whole step for the word `wait`, though the script runs the rest of its line.
`seemsWorker` (jobs.go) finds `server` in another service's name, and that outranks `restart: "no"`. `findAddresses` (internal/compose/services.go) knows no `-h db` or `--host db`, so the job seems to call nobody.

**Fix.** Not fixed yet.
