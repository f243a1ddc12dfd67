# What `driftwell check` sends. {n} is a new number each time, and {token} comes from the login's answer.
- request: POST /api/collections/_superusers/auth-with-password
  headers: {Content-Type: application/json}
  body: '{"identity": "admin@example.com", "password": "change-me-please"}'
- request: POST /api/collections/users/records
  headers: {Content-Type: application/json, Authorization: "{token}"}
  body: '{"email": "user-{n}@example.com", "password": "change-me-please", "passwordConfirm": "change-me-please"}'
- request: GET /api/collections/users/records?sort=-created
  headers: {Authorization: "{token}"}
- request: GET /_/ # the dashboard, whose files can be static
