# A move stopped its app again and again, and never ended

**How it showed.** An app saved 40 MiB on SIGTERM, and the link to the next primary had 50 Mbit/s. `move` stopped and restarted the app eleven times in 80 s, and went on. 5eba9b2 does the same.

**Found by.** A tester who attacked the fix for two voters at one site, on real processes.

**Cause.** The last cut committed through the witness. The handover then gave the next primary a fixed three seconds to receive it, and each new try made a new dump.

**Fix.** After the app has stopped, the handover waits for as long as that member gains an entry in every ten seconds.

**Review.** A tester found that a node's clean stop waited so too, which kept a service away for two minutes where a failover takes five seconds. A stop no longer waits.

**Cost.** Requests wait or are refused for that long.

**Tests.** `TestKioskMovesThoughWhatItSavesAsItStopsIsSlowToArrive`, `TestKioskShutsDownThoughWhatItSavesIsSlowToArrive`.
