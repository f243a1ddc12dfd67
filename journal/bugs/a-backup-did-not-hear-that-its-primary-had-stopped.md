# A backup did not hear that its primary had stopped

**How it showed.** An app wrote 20 MiB as it stopped, and only the primary's own link to the backup was narrow, at 2 Mbit/s. A clean stop kept the service away for 21 s, where it had been 4 s, and clients got 503. It took a long `--drain`, or one write at the stopping node's gateway.

**Found by.** A tester, on real processes, trying to break [an earlier fix](a-stop-sent-a-dump-many-times.md).

**Cause.** Since that fix, a member whose handover has failed stops ahead of its node. Its word of that queued behind the entries on their way to the backup, which saw the node alive, kept its leader, and voted for nobody.

**Fix.** If the next primary is up and behind, the app is started again, as before that fix, and serves until the node exits. The others see that at once.

**Cost.** The app saves everything a second time. Where both of the backup's links are narrow, 20 MiB at 8 Mbit/s keep the service away for 47 s, and not 26 s. Clients fail in either case, which is a known issue. To try: have the witness pass on the word that the leader has stopped.

**Tests.** `TestAStoppingNodeServesOnWhileItsDumpBlocksTheWayToTheBackup`.
