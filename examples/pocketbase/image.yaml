programs: {/pocketbase: github.com/pocketbase/pocketbase/examples/base}
user: "1000:1000"
command: [/pocketbase, serve, --http=0.0.0.0:8090, --dir=/pb_data, --automigrate=false]
