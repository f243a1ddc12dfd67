# A clean stop cut short the start that it had caused

**How it showed.** An app saved its sessions at SIGTERM, and loaded and removed that file as it started. It took 25 s to stop and 35 s to start, and the link to the backup was narrow. A clean stop lost the sessions.

**Found by.** A tester of [the fix that starts the app again after a failed handover](a-backup-did-not-hear-that-its-primary-had-stopped.md), on real processes.

**Cause.** A stop waits for a start only during the first minute after the signal. The first grace had used much of that, so the second came in the middle of the start, and the removal was committed.

**Fix.** A start that follows a grace of the same stop gets a minute of its own.

**Cost.** Such a stop can take a minute longer, and the service is away meanwhile. With 50 s to stop and 10 s to start it is away for 125 s, where one grace alone took 64 s. A start that takes over a minute is still cut short, as at any stop. To try: [make the second start needless](a-backup-did-not-hear-that-its-primary-had-stopped.md).

**Test.** `TestAStopWaitsForTheStartThatItBroughtAbout`.
