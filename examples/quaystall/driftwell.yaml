name: quaystall
image: ../../build/quaystall.tar # go run ./test/cmd/mkimage quaystall
port: 8080
state: /data
health: /healthz
consistency: session
readers: live # SQLite in WAL mode, and no cache of the app's own
reads:
  - GET /
  - match: GET /search
    consistency: eventual
