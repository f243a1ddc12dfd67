# The state check trusted a start that came before the data

**Found by** an independent review of the fixes to releases.

**Seen:** an app with a log in its state was restarted before its first write. A later release that looked for its store under another name was deployed, and answered with an empty list. Without the restart it was refused.

**Cause:** the node remembered that the current release had found no file as it started. Its store did not exist then.

**Fix:** if that start looked for files and found none, the current release is rehearsed on the present data. The memory counts only if the rehearsal fails.

**Cost:** one more start in a deploy of such an app.

**Test:** `TestAReleaseIsNotJudgedByAStartThatCameBeforeTheData`.
