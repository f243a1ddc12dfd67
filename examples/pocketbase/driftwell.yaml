name: pocketbase
image: ../../build/pocketbase.tar # go run ./test/cmd/mkimage pocketbase
port: 8090
state: /pb_data
env: {ADMIN_EMAIL: admin@example.com, ADMIN_PASSWORD: change-me-please}
health: /api/health
consistency: session
readers: snapshot
disposable: [data.db-shm, auxiliary.db-shm, auxiliary.db-wal] # the auxiliary database has only the request log
reads:
  - GET /
