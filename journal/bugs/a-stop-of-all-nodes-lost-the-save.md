# A stop of all nodes lost what the app saved

**How it showed.** With three real nodes stopped together, saves that took 0.3 s survived twice, and one that took 8 s was lost twice.

**Cause.** A voter with no primary left as soon as it had drained, so the save had no quorum. If the primary's node was not among those that stopped, its app got no signal at all.

**Options.**

| Option | |
|---|---|
| Every voter lingers for the grace | Each step of a rolling restart would take that long. |
| Every voter asks the leader, which remembers who is leaving | The next leader would not know, and a stop of all nodes begins with a handover. Each stop would also wait for a round trip. |
| A stopping node asks the other voters whether they stay, and turns to the leader only if too few do | Chosen. It asks once for all services, while it drains. |

**Fix.** A node says that it is stopping before it asks, so of two that stop together at least one knows of the other. If those that stay and are up are no quorum, the voter calls the leader.
The leader checks that against its own view, stops the app, and answers once the save has committed. After a handover the voter asks the next leader.

The leader starts the app again only when those voters have gone and a quorum is up. An app may consume its save as it starts, and that entry could commit after the next boot.

The voter gives up when it has no leader, when one has refused for 5 s, or seven minutes after the signal, which is within the systemd unit's eight.
A node of eb61d048 knows neither call. It counts as staying, and as a leader it is not waited for, so a rolling upgrade runs as before.

**Cost.** With a drain of 1 s, one voter stops in 1.004 s of simulated time, as before. The next, just after that one has restarted, takes 1.024 s against 1.012 s: probably it does not yet see the first as up, and asks the leader. With `--drain 0` a stop waits for one round trip to the other voters.

**What remains.** An answer of "I stay" is kept. If that node then stops too, and both leave within one message's delay of each other, the app may just have been started again.
A node that crashes or is cut off gives no notice, as at any failover.

**Tests.** `TestWhatAnAppSavesOutlivesAStopOfAllNodes`, `TestWhatAnAppSavesOutlivesAStopOfItsQuorum`, `TestAnAppGoesOnWhileAQuorumOfStoppingNodesDrains`,
`TestAVoterDoesNotWaitForAPrimaryThatIsLostInItsGrace`, `TestAVotersRestartLeavesTheAppRunning`, `TestKioskKeepsItsSessionsThroughAStopOfAllNodes`.
