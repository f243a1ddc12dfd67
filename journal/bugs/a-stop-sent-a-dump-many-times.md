# A clean stop sent an app's last writes several times over a narrow link

**How it showed.** An app wrote 20 MiB as it stopped, and the backup's site had 8 Mbit/s to both other voters. A clean stop of the primary's node kept the service away for 67 s, where the link needs 21 s. Nothing was lost.

**Found by.** A tester of the core, just after [a stop had ceased to wait](a-move-stopped-its-app-again-and-again.md) for the backup's log.

**Cause.** The handover failed, so the app was started again, got a second grace, and wrote everything once more. In the election that followed, the witness relayed up to 4 MiB for each pre-vote, and the copies queued in front of the votes. Any failover with such a backup did that.

**Fix.** If a stopping node's handover fails after the app has stopped, the member stops at once, and the others elect. A stopping node starts no members. Entries are not relayed again before a link of 1 Mbit/s could have carried them. The same stop then took the service away for 26 s. But the first of these [broke another case](a-backup-did-not-hear-that-its-primary-had-stopped.md), so an app is started again after all if the next primary is behind, and the service is now away for 47 s.

**Cost.** After such a failure the node does not serve the service for the rest of its `--drain`. If a large relay is lost, the member that has the entries is elected, and hands over. The service is still away until the backup has what the app wrote, which may be longer than clients wait. A stop that waited for the backup would be quicker where both links are narrow, and far slower where only one is: 10 MiB at 2 Mbit/s take 73 s, and not 42 s.

**Tests.** `TestAShutdownDoesNotStartAnAppAgainAfterItsGrace`, and the script `relay_once.txt`.

**What is left, and why.** What an app saves in its grace is part of the state (P10), so the next primary cannot start without it, and it does not exist until the app has stopped. If it takes longer to send than a gateway's 20 seconds,
clients get 503 or 504, which breaks P54. `TestACleanStopFailsNoClientThoughADumpCrossesNarrowLinks` is an expected failure, and `TestACleanStopOfAnAppWithADumpFailsNoClient` is the same on wide links.
In that test the stopping node is also elected again, after its offer to the backup, and starts the app once more. So an app may still save twice.

**Tried.** With requests held for 50 s, that test's client timed out in place of getting its 503. A larger dump outlasts any such time, and to hold requests for as long as the save moves would break the bound on a request's wait.
