packages: [nodejs, passwd]
run: |
  useradd --uid 1000 --create-home node-red
  install -d -o node-red -g node-red /data
npm: [node-red@4.1.18]
user: node-red
env: [FLOWS=flows.json]
entrypoint: [/entrypoint]
ports: [1880/tcp]
