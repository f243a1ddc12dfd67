packages: [mediawiki, apache2, libapache2-mod-php, php-sqlite3, php-apcu, php-intl]
run: |
  install -d -o www-data -g www-data /data
  ln -sf /data/LocalSettings.php /etc/mediawiki/LocalSettings.php
  echo 'ServerName localhost' >/etc/apache2/conf-enabled/site.conf
  ln -sf /dev/stderr /var/log/apache2/error.log
  ln -sf /dev/null /var/log/apache2/access.log
  ln -sf /dev/null /var/log/apache2/other_vhosts_access.log
command: [/start]
ports: [80/tcp]
volumes: [/data]
