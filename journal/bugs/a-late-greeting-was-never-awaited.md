# Starved nodes never finished their handshakes

**How it showed.** With 64 small clusters on one core, none formed.

**Found by.** The tests of package `admin`, and then reading.

**Cause.** An attempt that had been greeted got a minute, but the greeting itself had 5 s, however often that had proved too short. Each new dial also began with a TLS handshake, which added to the load.

**Fix.** After a dial that got no greeting, the next one's first attempt waits for a minute. The attempts beside it keep their 5 s, so a mended link is found as before, and few sockets are held.

**Cost.** A peer that accepts connections and never answers is tried once a second for most of that minute, where the pace began again at 200 ms every 5 s.
A node that is silent for longer than `--peer-timeout` still counts as down, as it must.

**Test.** `TestAPeerThatAlwaysGreetsLateIsReached`, in virtual time. The run with 64 clusters was not repeated.
