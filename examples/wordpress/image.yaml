packages: [wordpress, wordpress-theme-twentytwentythree, apache2, libapache2-mod-php, php-mbstring, php-xml]
run: |
  mkdir -p /usr/src/wordpress
  tar -C /usr/share/wordpress -c --dereference --ignore-failed-read --exclude ./wp-config.php . | tar -C /usr/src/wordpress -x
  rm /var/www/html/index.html
  chown www-data: /var/www/html
  a2enmod -q rewrite
  printf 'ServerName localhost\n<Directory /var/www/html>\nAllowOverride All\n</Directory>\n' >/etc/apache2/conf-enabled/site.conf
  ln -sf /dev/stderr /var/log/apache2/error.log
  ln -sf /dev/null /var/log/apache2/access.log
entrypoint: [/entrypoint]
command: [apache2, -DFOREGROUND]
ports: [80/tcp]
volumes: [/var/www/html]
