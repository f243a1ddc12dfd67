# A reader could not set an attribute to the value that it had

**How it showed.** The call counted as a change to the state, so an app that labels its files at each start could have had no readers.

**Found by.** An independent review of extended attributes.

**Cause.** Unlike `chmod` and `chown`, `setxattr` did not look at whether it had changed anything.

**Fix.** It does now.

**Test.** `TestAReaderFollowsExtendedAttributesAndMaySetThemAsTheyAre`.
