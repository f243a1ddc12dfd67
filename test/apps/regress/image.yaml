# Debian's PostgreSQL, with the regression tests of the same version in /regress.
packages: [postgresql, apt, bzip2, gcc, libc6-dev]
run: |
  ln -s /usr/lib/postgresql/*/bin/* /usr/lib/postgresql/*/lib/pgxs/src/test/regress/pg_regress /usr/local/bin
  major=$(ls /usr/lib/postgresql)
  cd /tmp
  cat /etc/apt/sources.list /etc/apt/sources.list.d/* | sed -n 's/^deb /deb-src /p' >source.list
  mv source.list /etc/apt/sources.list.d
  unset APT_CONFIG
  apt-get update
  apt-get source --download-only "postgresql-$major"
  apt-get download "postgresql-server-dev-$major"
  dpkg --extract ./*.deb headers
  tar -xf ./*.tar.bz2 --strip-components 1 --wildcards '*/src/test/regress' '*/contrib/spi'
  mv src/test/regress /regress
  for source in /regress/regress.c contrib/spi/autoinc.c contrib/spi/refint.c; do
    gcc -shared -fPIC -D_GNU_SOURCE -DREFINT_VERBOSE -I "headers/usr/include/postgresql/$major/server" \
      -o "/regress/$(basename "$source" .c).so" "$source"
  done
  install -d -o postgres -m 700 /data
  chown -R postgres /regress
  apt-get purge --yes --autoremove gcc libc6-dev
  rm -r /tmp/* /var/lib/postgresql/*
user: postgres
env: [PGDATA=/data, LANG=C.UTF-8]
command: [/bin/false]
