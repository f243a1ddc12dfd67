# A store that was left lacked the last writes

**Found by.** Reading, in an independent test of the archive at 60fc4d91.

**How it showed.** Only in a test: after a deploy with `archive: none` or another store, the writes just before it were in no archive.

**Cause.** The archiver went by the current release alone.

**Fix.** The leader still gives the old store the log up to that deploy.

**Test.** `TestAStoreThatIsLeftGetsTheLastWritesOfItsTime`.

**Cost.** It is given up after ten minutes, with an event, or if the leader stops.
