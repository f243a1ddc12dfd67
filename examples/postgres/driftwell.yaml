name: postgres
image: ../../build/postgres.tar # go run ./test/cmd/mkimage postgres
state: /var/lib/postgresql/data
stop_signal: SIGINT
health_check: {command: [pg_isready, -h, localhost, -U, postgres]} # so that connections wait for its recovery
ports:
  - {name: db, port: 5432, hold: sync} # PostgreSQL syncs a commit before it shows it
env:
  POSTGRES_PASSWORD: example
