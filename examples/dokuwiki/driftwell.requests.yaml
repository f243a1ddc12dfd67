# What `driftwell check` sends. The editor's page gives the token that a save needs, and {n} is a new number each time.
- request: POST /dokuwiki/doku.php
  form: /dokuwiki/doku.php?do=login
  body: u=admin&p=change-me-please
  once: true
- request: POST /dokuwiki/doku.php
  form: /dokuwiki/doku.php?id=start&do=edit
  body: wikitext=Note+{n}&summary=&do[save]=1
- request: GET /dokuwiki/doku.php?id=start
