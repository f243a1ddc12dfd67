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
