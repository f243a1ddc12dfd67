# A primary's wrong clock makes a restore choose another moment (open)

**Found by.** Reading the code, and then a test.

**How it shows.** The primary's clock steps a minute ahead. A restore to the true time of a later write gives the state from before the step.
A step back is noticed, and the times that it makes ambiguous are refused.

**No fix is possible** without a clock that is known to be right. That archive is the same as one of a service which was idle for that minute, with a right clock.
The store's dates are only another wall clock's, and say when an object arrived, which may be hours after its cuts. The other members' clocks may be wrong too,
and a restore in a new cluster has none of them to ask.

**Test.** `TestAPrimarysWrongClockGivesNoOtherMomentsState` is expected to fail.
