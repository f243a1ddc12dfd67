name: redis
image: ../../build/redis.tar # go run ./test/cmd/mkimage redis
command: [redis-server, --dir, /var/lib/redis, --protected-mode, "no", --save, "", --appendonly, "yes", --appendfsync, always]
state: /var/lib/redis
health_check: {command: [redis-cli, -e, ping]} # so that connections wait until it has loaded its data
ports:
  - {name: db, port: 6379}
