# A port on 127.0.0.1 became the public app

**Found by** an independent test of a new user's first steps at 60fc4d91.

**Seen:** a stranger got a console that had no login.

**Cause:** the converter ignored a port's host address.

**Fix:** public ports are preferred. A confined one is refused unless the user chooses it, and gets no `forward` comment. Writing `private: true` was rejected, since most such files have a proxy on the host and mean to be public.

**Cost:** such a file needs `--web`.

**Test:** `TestAPortThatIsNotPublicStaysSo`.
