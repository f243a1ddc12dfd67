packages: [redis-server]
user: redis
command: [redis-server]
ports: [6379/tcp]
volumes: [/var/lib/redis]
