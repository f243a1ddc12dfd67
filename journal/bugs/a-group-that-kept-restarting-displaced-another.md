# A group that kept restarting displaced another

**How it showed.** A second group restarted 35 times. The present group was down when they met, so its members set their copies aside and joined the second.

**Found by.** A reviewer of the fix for [second groups](restored-machines-formed-a-second-group.md).

**Cause.** A configuration listed only the last 32 restarts. One from before those passed for the other's past.

**Fix.** A configuration also keeps a 12-byte outline of each of the 1,000 restarts before, which is enough to show a fork. No list of bounded size can place every old disk, so beyond those
a voter takes no part until more than f of its voters agree. If they are as old, both groups stop, as for any fork. If they are up to date, it gives way.

**Cost.** Up to 12 KB more in the configuration and the catalog's record of a service that has restarted a thousand times. The disks of f+1 voters that have missed over 1,032 restarts stop their service until `recover --from`.
One whose fellows have all left stays out until it is replaced or emptied.
Inquiries and news go in calls of 500 services.

**Tests.** `TestASecondGroupThatKeepsRestartingDoesNotDisplaceOneThatIsDown`, `TestAVoterNeverGivesWayToAHistoryThatHasForgottenIt`, `TestTwoHistoriesAreNeverInOrder`, and the simulation's forks.

**Review.** An independent review found that the first fix let one such disk stop a sound service, at any f: `TestOneDiskThatTheGroupHasForgottenStopsNothing`. It read the limits on entries, messages and calls, which 12 KB is far below.

**Later.** With f = 0, one such disk still stopped its former service. No bounded list can tell it from a group that was down, but one old disk is within the fault model, and a second group is not. So its copy is now quarantined, and the service goes on:
`TestALoneFormerMemberThatTheGroupHasForgottenStopsNothing`. The cost is that a true group of one, down for over 1,032 restarts of a second, is quarantined where both used to stop.
