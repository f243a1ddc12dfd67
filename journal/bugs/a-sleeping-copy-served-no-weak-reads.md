# With live readers, a sleeping service's copy serves no reads when it is cut off

**How it showed.** A copy that had never restarted was cut off, and its `eventual` and `session` reads got 503 after 20 s. That breaks P50, and P10, by which sleep changes no promise. No answer was wrong.

1. Start three sites. Deploy an app that keeps one connection to SQLite in WAL mode, and closes it on SIGTERM.
   Give it `readers: live`, `health`, `disposable: [db-shm]`, `sleep: 5s` and an `eventual` read.
2. Send one write, and check that the backup's site serves the read.
3. Wait 20 s. `status` says that the service sleeps.
4. Run `dev isolate` on the backup's site, and send the read there.

That happened in three tries of three, one of them at the primary's own site, and lasted for as long as the cut.
The read was served with `sleep: never`, with `readers: snapshot`, and with a rollback journal, where the app writes nothing as it stops.

**Found by.** An independent test of the core under faults, at 60fc4d91.

**Cause.** The app checkpoints its database as it stops. `Primary.showable` keeps the cuts of a stopping app from live readers, so the last committed version is not quiet.
An open copy goes on showing the version before, but a suspended one has dropped that view. When it is opened again, `Reader.Committed` withholds the only version that it has.
Only a primary's next cut ends that. By reading, each first read after such a sleep also goes to the primary when no site is cut off.

**Fix.** If the app has exited in order, one more cut marks that version as quiet and bars live readers, so a snapshot stands in.
After an app that was killed or failed as it stopped, a copy that is cut off still refuses, since the state may hold half of its work.

**Cost.** One more commit as such a service falls asleep.

**Test.** `TestWhatAnAppSavesAsItFallsAsleepIsShownToSnapshots`.
