# What `driftwell check` sends. Saving a page takes a token from the wiki's HTML, so the only write is a login.
- request: POST /dokuwiki/doku.php
  headers: {Content-Type: application/x-www-form-urlencoded}
  body: do=login&u=admin&p=change-me-please
- request: GET /dokuwiki/doku.php?id=start
