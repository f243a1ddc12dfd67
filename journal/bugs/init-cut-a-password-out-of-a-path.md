# `init --compose` cut a password out of the data's path

**How it showed.** `POSTGRES_PASSWORD: postgres` gave `PGDATA: /var/lib/${secret:POSTGRES_PASSWORD}ql/data`. After a real password was set, the database began empty at another path.

**Found by.** An independent test at 168e7f81.

**Cause.** `init` replaced a known password wherever its bytes stood. That was thought harmless, since the value goes back into the same place, but it is so only until the password changes.

**Fix.** It replaces only a password's place: a variable with such a name, a URL's password, a flag's value, or where the file itself has a variable such as `${DB_PASSWORD}`.
A whole word that equals a distinctive password gets a secret of its own. A note lists the other texts that have a password's bytes. A host such as `http://auth:8080` is no longer taken for a password.

**Cost.** A short or plain password that the file repeats as a bare argument now stays in the spec, with that note. A test that had one was given a distinctive password.

**Test.** `TestOnlyAPasswordsOwnPlaceBecomesAReference`.
