# A clean stop dropped what an app had saved for a sleep or a move

**How it showed.** An app saved 35 MiB in its `stop_grace`, with 8 Mbit/s to its copies, as its service fell asleep or was moved. Its node was then stopped cleanly, and left after 11 s or so. The next primary had none of it. A deploy was no different.

**Found by.** A tester of the core, on real processes, trying to break [an earlier fix](what-an-app-saved-as-it-stopped-was-dropped.md).

**Cause.** The stop waited for the command before it for five seconds and two graces, which left out the time to ship.

**Fix.** It gives up only after such a period, of ten seconds at least, in which no entry has committed, and never while the app is stopping in order or its last cut is awaited.

**Cost.** The stop takes that much longer.

**Tests.** `TestAShutdownWaitsForWhatAnAppSavedInAnEarlierGrace`.
