# Long polls kept a gateway refusing after an overload

**How it showed.** Minutes after an overload, with the app idle, one gateway still refused reads.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Its window was lifted only once nothing had been refused for a second. Long polls filled the window, so the window itself went on refusing, and they gave no answers by which it could grow.

**Fix.** The window is lifted 5 s after the last refusal by a member, or the last saturation of the CPU, whatever it refuses itself.

**Cost.** An overload that the window hides completely for 5 s reaches the member again, which refuses, and a new window forms.

**Tests.** `TestReadsAreServedBesideLongPollsOnceAnOverloadHasEnded`.

**Review.** An independent review read the change, and found nothing.
