name: node-red
image: ../../build/node-red.tar # go run ./test/cmd/mkimage node-red
port: 1880
state: /data
sleep: never # flows have timers of their own
