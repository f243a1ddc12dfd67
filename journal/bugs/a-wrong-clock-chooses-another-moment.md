# A primary's wrong clock makes a restore choose another moment

**Found by.** Reading the code, and then a test.

**How it shows.** The primary's clock steps a minute ahead. A restore to the true time of a later write gives the state from before the step.
A step back is noticed, and the times that it makes ambiguous are refused.

**Wrong guess.** That no fix was possible without a clock which is known to be right. It takes only most clocks, and they are needed when a write is dated, not when it is restored.

**Fix.** Writes are dated by [the median clock](../median-clock.md).

**Test.** `TestAPrimarysWrongClockGivesNoOtherMomentsState`.
