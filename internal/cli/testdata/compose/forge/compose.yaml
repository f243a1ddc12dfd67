networks:
  forge:
    external: false
services:
  server:
    image: gitea/gitea:1.22
    container_name: gitea
    environment:
      - USER_UID=1000
      - GITEA__database__HOST=forge_db:5432
    networks: [forge]
    volumes:
      - ./gitea:/data
      - /etc/localtime.conf:/etc/localtime:ro
    ports:
      - "222:22"
      - "3000:3000"
      - "10000-20000:10000-20000/udp"
    depends_on: [postgres]
    stop_grace_period: 2m
    mem_limit: 1g
    cpus: 1.5
  postgres:
    image: postgres:16
    container_name: forge_db
    networks: [forge]
    command: ["postgres", "-c", "max_connections=50"]
    deploy:
      resources:
        limits: {memory: 512M}
    healthcheck:
      test: ["CMD-SHELL", "pg_isready -h localhost -U $$POSTGRES_USER"]
