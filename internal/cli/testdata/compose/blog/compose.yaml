version: "3.9"
services:
  db:
    image: mysql:8.0
    command: --default-authentication-plugin=mysql_native_password
    restart: always
    ports: ["127.0.0.1:3306:3306"]
    environment:
      - MYSQL_DATABASE=wordpress
      - MYSQL_PASSWORD=${DB_PASSWORD:-example}
  phpmyadmin:
    image: phpmyadmin
    ports: ["8081:80"]
    environment: {PMA_HOST: db}
  wordpress:
    image: wordpress:latest
    ports: ["80:80"]
    environment:
      - WORDPRESS_DB_HOST=db
      - WORDPRESS_DB_PASSWORD=${DB_PASSWORD:-example}
      - WORDPRESS_DEBUG
    volumes:
      - wordpress:/var/www/html
      - ./wp-content:/var/www/html/wp-content
      - ./uploads.ini:/usr/local/etc/php/conf.d/uploads.ini
volumes:
  wordpress:
