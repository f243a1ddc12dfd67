# A standby kept an earlier release's `disposable` list

**How it showed.** In a test, a standby that was made for one release and promoted for the next did not count changes to a file that only the first called disposable. The primary goes by that count to keep half-done work from live readers.

**Found by.** A tester, by reading.

**Cause.** A standby was taken to suit a release if it had the same kind of readers.

**Fix.** It must have the same list too. Otherwise it is made again, or the primary starts on a cold mount.

**Cost.** After a deploy that changes the list, standbys fill their caches again.

**Tests.** `TestAStandbyDoesNotKeepAnEarlierReleasesDisposableFiles`.
