packages: [ruby-railties, ruby-actionpack, ruby-activerecord, ruby-sqlite3, puma, tzdata]
command: [puma, --port, "3000", --environment, production]
ports: [3000/tcp]
