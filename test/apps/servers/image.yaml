# Ordinary web servers, each with the same few routes and the slips that are usual for it. See test/examples/servers_test.go.
packages: [python3, gunicorn, nodejs, php-cli, nginx-light]
run: mkdir /data
env: [PATH=/usr/sbin:/usr/bin:/sbin:/bin, PYTHONDONTWRITEBYTECODE=1, PHP_CLI_SERVER_WORKERS=24]
