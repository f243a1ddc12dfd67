# driftwell init --compose examples/rails/compose.yaml
x-app: &app
  image: ../../build/rails.tar # go run ./test/cmd/mkimage rails
  user: "1000:1000"
  working_dir: /app
  init: true
  volumes:
    - data:/data
    - ./signature.txt:/etc/notes/signature.txt:ro

services:
  migrate:
    <<: *app
    command: ruby migrate.rb

  web:
    <<: *app
    restart: always
    ports:
      - 3000:3000
    healthcheck:
      test: [CMD, bash, -c, "</dev/tcp/web/3000"]
    depends_on:
      migrate:
        condition: service_completed_successfully

  worker:
    <<: *app
    restart: always
    command: ruby worker.rb
    depends_on:
      web:
        condition: service_healthy

volumes:
  data:
