name: dokuwiki
image: ../../build/dokuwiki.tar # go run ./test/cmd/mkimage dokuwiki
port: 80
state: /var/lib/dokuwiki
scratch: [data/cache, data/locks, data/log, data/tmp, sessions]
env: {ADMIN_PASSWORD: change-me-please}
health: /dokuwiki/doku.php
consistency: session
readers: snapshot
reads:
  - GET /
writes:
  - GET /dokuwiki/lib/exe/taskrunner.php # each page's hidden image, which updates the search index
