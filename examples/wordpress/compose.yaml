# driftwell init --compose examples/wordpress/compose.yaml
services:
  wordpress:
    image: ../../build/wordpress.tar # go run ./test/cmd/mkimage wordpress
    restart: always
    ports:
      - 8080:80
    environment:
      WORDPRESS_DB_HOST: db
      WORDPRESS_DB_NAME: wordpress
      WORDPRESS_DB_USER: wordpress
      WORDPRESS_DB_PASSWORD: ${DB_PASSWORD:-change-me-please}
    volumes:
      - wordpress:/var/www/html
    depends_on:
      - db

  db:
    image: ../../build/mariadb.tar # go run ./test/cmd/mkimage mariadb
    restart: always
    command: --transaction-isolation=READ-COMMITTED
    environment:
      MARIADB_DATABASE: wordpress
      MARIADB_USER: wordpress
      MARIADB_PASSWORD: ${DB_PASSWORD:-change-me-please}
    volumes:
      - db:/var/lib/mysql
    stop_grace_period: 10s

volumes:
  wordpress:
  db:
