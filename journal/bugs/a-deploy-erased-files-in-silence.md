# A deploy erased files outside `state` in silence

**Found by** an independent test of releases at 60fc4d91.

**Seen:** an upload was erased by a deploy 2 s later, with no warning or event.

**Cause:** the warning came from a listing that was kept for 10 s, and for ever if no write followed.

**Fix:** a command has the primary list afresh. The primary lists again as it stops the container, records `files-erased`, and returns that with a release's outcome. Both listings include what jobs and commands wrote.

**Cost:** an awake app that has taken a write is listed every 10 s. A file that is written during a move gets only the event.

**Test:** `TestAPlannedStopNamesAFileThatHasJustBeenWrittenOutsideTheState`.
