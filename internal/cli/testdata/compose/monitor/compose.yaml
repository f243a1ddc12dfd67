services:
  uptime-kuma:
    image: louislam/uptime-kuma:1
    volumes:
      - type: volume
        source: data
        target: /app/data
      - {type: tmpfs, target: /tmp}
      - ./certificates:/certificates:ro
    network_mode: host
    healthcheck:
      test: [CMD, extra/healthcheck]
    labels: {traefik.enable: true}
volumes:
  data:
