# A cut lacked the mtime of a truncation

**Found by a review** of [truncations that are answered at once](../short-gates.md#what-the-holder-of-the-apps-write-lock-waits-for), before any release had them.

**How it showed.** An app set a logged file's mtime back, a cut was sealed, and the app truncated the file to its own size, all within one tick of the files' clock.
The app saw the new mtime. Every later cut had the old one, until the file was written again or left the log. A link in place of the first call did the same, by a few milliseconds. No byte was wrong.

A link just after the truncation also hid its mtime, until the next cut. If the old mtime lay in the future, the log could then be blamed for a difference, and was closed for good.

**Cause.** The truncation's times were dropped unless their ctime was later than the view's, since a write might have overtaken them. The comparison with the kernel's times at each cut was
meant to make up for any mistake, but for a logged file it has the same rule.

**Fix.** Only a logged write with a later ctime now overtakes them. Any other call that sets an mtime reads the log first, or takes the file out of it, and such a file's truncations are no longer answered at once.
A truncation whose ctime is earlier than the view's, as after the clock was put back, waits for the log as it used to.

**Cost.** It was not timed. The truncation that ends a checkpoint is still answered at once.

**Test.** `TestACutHasTheTimesOfATouchWhateverComesBeforeAndAfterIt`, which failed in five runs of five without the fix, and `TestALinkDoesNotOvertakeATouch`. No test puts the clock back.
