# `start` called a port wrong that had served

**How it showed.** An app opened an HTTP port for metrics, loaded its data, and then opened its `port`. It was deployed while it had no data.
Once its start took 8 s, a move still worked. But `restart`, `secrets set` and `start` failed with "the app speaks HTTP on port 9100 … correct `port`".
After `stop`, the service so stayed down until a deploy with another `limits.start_timeout`. Without the port for metrics, all succeeded.

The same search sent `OPTIONS * HTTP/1.1` and `Host: localhost` to a line-based port during a `restart`, and that app stored both lines as data.

**Found by.** An independent test of clients and releases at 73141ac5.

**Cause.** `portSearch.mistake` is meant for a release that has never served. But `Launcher.Untried` is set for every pending release,
also for one with the same code and `port` as the current one.

**Fix.** The other ports are searched only if the image or the spec differs from the current release's.

**Cost.** A secret that moves the app to another port now fails only after `limits.start_timeout`. A new image of such a slow app still needs that limit set, as the message says.

**Test.** `TestOnlyCodeThatHasNeverServedHasItsPortDoubted`.
