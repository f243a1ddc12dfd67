name: django
image: ../../build/django.tar # go run ./test/cmd/mkimage django
port: 8000
state: /data
env: {ADMIN_PASSWORD: change-me-please}
health: /admin/login/
outbound: true # to send mail
consistency: session
readers: live
reads:
  - GET /
  - {match: GET /static/, consistency: static}
sidecars:
  worker:
    image: ../../build/django.tar
    command: [python3, /app/manage.py, work]
    shares: [/data]
    after_app: true # which has made the tables by then
schedule:
  - {name: clear-sessions, cron: "0 3 * * *", command: [python3, /app/manage.py, clearsessions]}
