name: webdis
image: ../../build/webdis.tar # go run ./test/cmd/mkimage webdis
port: 7379
state: /var/lib/redis
health: /PING
consistency: session
readers: snapshot
reads: # Webdis takes any command by GET, so each that only reads is named
  - GET /GET/
  - GET /MGET/
  - GET /EXISTS/
  - GET /HGET/
  - GET /HGETALL/
  - GET /LRANGE/
  - GET /SMEMBERS/
