packages: [dokuwiki, apache2, libapache2-mod-php, php-mbstring]
command: [/start]
