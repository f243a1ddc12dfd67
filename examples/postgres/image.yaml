packages: [postgresql]
run: |
  rm -r /var/lib/postgresql/* /etc/postgresql/*
  install -d -o postgres -g postgres -m 1777 /var/lib/postgresql/data
  ln -s /usr/lib/postgresql/*/bin/* /usr/local/bin
env: [PGDATA=/var/lib/postgresql/data, LANG=C.UTF-8]
entrypoint: [/entrypoint]
command: [postgres]
ports: [5432/tcp]
volumes: [/var/lib/postgresql/data]
