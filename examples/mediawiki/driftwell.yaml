name: mediawiki
image: ../../build/mediawiki.tar # go run ./test/cmd/mkimage mediawiki
port: 80
state: /data
env: {ADMIN_PASSWORD: change-me-please}
consistency: session
reads:
  - GET /
