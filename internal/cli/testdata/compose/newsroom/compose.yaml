x-app: &app
  image: wordpress:latest
  volumes: [site:/var/www/html]
services:
  web:
    <<: *app
    ports: ["8080:80", "9090:9090"]
    user: "33:33"
    working_dir: /var/www
    init: true
    configs: [motto]
    depends_on:
      migrate: {condition: service_completed_successfully}
    healthcheck: {test: "curl -s localhost/up | grep -q yes", interval: 5s, timeout: 2s, retries: 4, start_period: 10s}
  migrate:
    <<: *app
    command: [migrate]
    depends_on:
      db: {condition: service_healthy}
  worker: {<<: *app, command: [work], restart: always, depends_on: [web]}
  db:
    image: postgres:16
    container_name: store
    volumes: ["./conf.d:/etc/db.d:ro"]
    healthcheck: {test: [CMD, pg_isready], interval: 1s}
configs:
  motto: {content: "all the news\n"}
volumes:
  site:
