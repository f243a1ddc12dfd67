name: miniflux
image: ../../build/miniflux.tar # go run ./test/cmd/mkimage miniflux
port: 8080
env:
  DATABASE_URL: postgres://miniflux:change-me-please@db/miniflux?sslmode=disable
  RUN_MIGRATIONS: "1"
  CREATE_ADMIN: "1"
  ADMIN_USERNAME: admin
  ADMIN_PASSWORD: change-me-please
health: /healthcheck
readers: none # the default; every request records a time of last use, so a reader could answer none
reads:
  - GET /v1/
stop_grace: 10s
sidecars:
  db:
    image: ../../build/postgres.tar # go run ./test/cmd/mkimage postgres
    port: 5432
    state: /var/lib/postgresql/data
    env: {POSTGRES_USER: miniflux, POSTGRES_PASSWORD: change-me-please}
