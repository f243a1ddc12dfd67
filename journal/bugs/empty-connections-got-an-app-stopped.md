# Empty connections got an app stopped

**How it showed.** About a thousand connections to an app that was slow to accept passed its tenant's share of sockets on a node of 16 GiB.

**Found by.** A review of the bounds on input, by reading. It was a known limit at 60fc4d91.

**Cause.** A connection in a listen queue counts as full, since the kernel charges it to nobody and does not list one that was reset. The node filled the queue for any stranger.

**Fix.** The node fills a tenant's queues only to a quarter of that share, and further dials wait. It asks the kernel only when its own count reaches the bound.
A first version counted by container, so one port's full queue held up all other ports. A lower `somaxconn` was not tried: it also binds Unix sockets, where a proxy's connection fails at once.

**Cost.** One query of the kernel in about 200 connections, on a node of 16 GiB.

**Tests.** `TestStrangersConnectionsDoNotGetAnAppStoppedThatIsSlowToAccept`.
