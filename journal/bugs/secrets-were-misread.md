# `secrets set` misread a .env file

**How it showed.** Quotes, comments and trailing spaces became part of a password, whereas `init --compose` read the same file rightly.

**Found by.** A trial of real apps.

**Cause.** A parser of our own, which followed `docker run --env-file`.

**Fix.** Compose's library reads the file, for `--secrets` too. It would turn `pa$word` into `pa`, so the file is read a second time with its dollar signs hidden, and is refused if the two readings differ.
To take each `$` literally was the other option, but a file that means `${OTHER}` would then be misread. The library's errors quote the file, so only their line and kind are shown.
A byte order mark, UTF-16 and CRLF change nothing, for a single value too.

**Tests.** `TestSecretsAreReadAsComposeReadsThem`, `TestAMistakeInSecretsNamesItsCauseAndShowsNoValue`.
