name: quaystall
image: ../../build/quaystall.tar # go run ./test/cmd/mkimage quaystall
port: 8080
state: /data
health: /healthz
consistency: session
readers: live # SQLite in WAL mode, and no cache of the app's own
keep_alive: true # Go's server reads every body and frames every answer
disposable: [quaystall.db-shm] # SQLite's index of its log, which readers must be free to change
reads:
  - GET /
  - match: GET /search
    consistency: eventual
