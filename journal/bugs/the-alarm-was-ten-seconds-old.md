# The alarm about a wrong `state` was ten seconds old

**How it showed.** A write made a file outside `state`, and the primary lost power two seconds later. The next primary gave no warning. After a move, `status` called a file lost that the app had just removed.
A file such as `orders.lock` was excused if its first line was a number, whatever followed.

**Found by.** The project's own review, as a known issue.

**Cause.** The primary listed its container once in ten seconds, whatever that cost and whatever had happened, and only sleep waited for an alarm to be withdrawn.

**Fix.** After a write, beside a WebSocket, or while an alarm stands, it lists each second, as far as that takes a hundredth of a core. Every planned stop first withdraws an outdated alarm.
A lock or a pid file is excused only if the number is all that it holds.

**Cost.** Those listings. A planned stop with an outdated alarm waits for one more commit, and for a second at most.

**Left.** A crash in that second. The alarm would have to commit with the write, so each write would wait for a listing, of up to 10,000 files and 32 MiB.
That was not built. It would also take the temporary file of any running request for data, so that nearly every failover of a busy PHP app would report a loss.

**Tests.** `TestTheAlarmKnowsOfTheLatestWrite`, `TestSlowListingsTakeLittleOfABusyPrimarysTime`, `TestAFailoverDoesNotSilenceTheAlarmAboutFilesOutsideTheState`, `TestAFileThatItsAppRemovedIsNotCalledLostByTheNextPrimary`,
`TestAListingCanHaveEmptyFilesAndTellsAProcessID`. `TestTheAlarmCommitsWithTheWriteThatRaisedIt` and `TestAFileThatWasRemovedJustBeforeACrashIsNotCalledLost` are expected failures.
