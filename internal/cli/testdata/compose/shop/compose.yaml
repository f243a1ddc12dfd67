name: my_shop
x-app: &app
  build: .
  env_file: settings.env
  volumes: ["media:/app/media"]
services:
  web:
    <<: *app
    entrypoint: /wait-for
    command: sh -c "gunicorn shop.wsgi --bind 0.0.0.0:8000"
    ports: ["${PORT}:8000"]
    user: "1000"
    depends_on:
      migrate: {condition: service_completed_successfully}
      search: {condition: service_healthy}
    healthcheck:
      test: curl -fsS http://localhost:8000/healthz || exit 1
  worker:
    <<: *app
    command: celery worker
    volumes: [/app/media]
    depends_on: [web]
  migrate:
    <<: *app
    command: ./manage.py migrate
  search:
    image: private.example/search
    command: [serve]
    privileged: true
    depends_on: [zookeeper]
    volumes: ["index:/index", "/var/run/docker.sock:/var/run/docker.sock"]
  zookeeper:
    image: private.example/zookeeper
    expose: [2181]
    environment: {ZOO_ID: 1, ZOO_OPTIONS: "${NOT_SET}", ZOO_BANNER: "one\ntwo: #2"}
  cache:
    image: redis:7
    secrets: [key]
  mail:
    image: mailhog/mailhog
    profiles: [debug]
volumes:
  media:
  index: {external: true}
secrets:
  key: {environment: KEY}
