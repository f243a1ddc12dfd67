# A cut lacked the mtime of a truncation

**Found by a review** of [truncations that are answered at once](../short-gates.md#what-the-holder-of-the-apps-write-lock-waits-for), before any release had them.

**How it showed.** An app set a logged file's mtime back, a cut was sealed, and the app truncated the file to its own size, all within one tick of the files' clock.
The app saw the new mtime. Every later cut had the old one, until the file was written again or left the log. A link in place of the first call did the same, by a few milliseconds. No byte was wrong.

**Cause.** The truncation's times were dropped unless their ctime was later than the view's, since a write might have overtaken them. The comparison with the kernel's times at each cut was
meant to make up for any mistake, but for a logged file it has the same rule.

**Fix.** An equal ctime now counts. A later write in that tick has the same times, and any other call that sets an mtime takes the file out of the log.
A truncation whose ctime is earlier than the view's, as after the clock was put back, waits for the log as it used to.

**Cost.** None was measured. It is one comparison.

**Test.** `TestACutHasTheTimesOfATouchWhateverComesBeforeAndAfterIt`, which failed in five runs of five without the fix. No test puts the clock back.
