packages: [webdis, redis-server]
user: redis
command: [/start]
