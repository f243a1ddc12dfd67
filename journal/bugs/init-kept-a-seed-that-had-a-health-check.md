# `init --compose` kept a seed that had a health check

**How it showed.** A service called `seed` ran `python3 /seed.py` on the app's volume, with `restart: "no"` and the health check `test -f /tmp/done`. `init` wrote a spec with only a note. After a deploy, an order and a move, the acknowledged order was gone. The same happened with no health check, if the image's `/entrypoint.sh` loaded the data and then ran `echo done`. 6258d9af refused both files.

**Found by.** An independent test of the fixes at aeb25458.

**Cause.** When [whole commands replaced words](init-keeps-a-loader-that-waits-for-its-database.md), a name such as `seed` no longer outweighed a health check or a known command.

**Fix.** A job with such a name is refused, whatever it runs. A health check does not vouch for a command with such a name.

**Cost.** A worker with a name such as `password-reset` needs `restart: always`.

**Test.** `TestNothingVouchesForAJobThatIsNamedLikeASeed`.

[A record in the state](../deploy-jobs.md) has since replaced those refusals and their tests.
