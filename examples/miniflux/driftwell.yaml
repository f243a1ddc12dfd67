name: miniflux
image: ../../build/miniflux.tar # go run ./test/cmd/mkimage miniflux
port: 8080
state: /data
env: {ADMIN_USERNAME: admin, ADMIN_PASSWORD: change-me-please}
health: /healthcheck
readers: none # the default; every request records a time of last use, so a reader could answer none
reads:
  - GET /v1/
