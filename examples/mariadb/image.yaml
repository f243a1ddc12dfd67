packages: [mariadb-server]
run: |
  find /var/lib/mysql -mindepth 1 -delete
  sed -i /^bind-address/d /etc/mysql/mariadb.conf.d/50-server.cnf
  printf '[mariadb]\nskip-name-resolve\n' >/etc/mysql/conf.d/container.cnf
entrypoint: [/entrypoint]
command: [mariadbd]
ports: [3306/tcp]
volumes: [/var/lib/mysql]
