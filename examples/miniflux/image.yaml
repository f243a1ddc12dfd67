packages: [postgresql]
programs: {/usr/local/bin/miniflux: miniflux.app/v2}
command: [/start]
