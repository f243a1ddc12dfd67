programs: {/usr/bin/miniflux: miniflux.app/v2}
user: "65534:65534"
env: ["LISTEN_ADDR=0.0.0.0:8080"]
command: [/usr/bin/miniflux]
ports: [8080/tcp]
