# A group that kept restarting displaced another

**How it showed.** A second group restarted 35 times. The present group was down when they met, so its members set their copies aside and joined the second.

**Cause.** A configuration listed only the last 32 restarts. One from before those passed for the other's past.

**Fix.** A configuration also keeps a 12-byte outline of each of the 1,000 restarts before, which is enough to show a fork. No list of bounded size can place every old disk, so beyond those
a voter no longer gives way at all: both groups stop, as for any fork.

**Cost.** Up to 12 KB more in the configuration and the catalog's record of a service that has restarted a thousand times. One voter's disk that has missed over 1,032 restarts stops its service until `recover --from`.
Inquiries and news go in calls of 500 services.

**Tests.** `TestASecondGroupThatKeepsRestartingDoesNotDisplaceOneThatIsDown`, `TestAVoterNeverGivesWayToAHistoryThatHasForgottenIt`, `TestTwoHistoriesAreNeverInOrder`, and the simulation's forks.
