# What `driftwell check` sends. Each form's page gives the CSRF token, and {n} is a new number each time.
- request: POST /admin/login/
  form: /admin/login/
  body: username=admin&password=change-me-please
  once: true
- request: POST /admin/auth/group/add/
  form: /admin/auth/group/add/
  body: name=group-{n}
- request: GET /admin/auth/group/
