# An app's file names steered the operator's terminal

**How it showed.** The error of a refused `move` named a file of the app's, with its escape sequences.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Tables and logs were stripped of control characters, and errors were not.

**Fix.** Every note and error that the command prints is.

**Cost.** None.

**Test.** `TestAnAppCannotSteerTheOperatorsTerminal`.

**Review.** An independent review read the fix for races and for other ways round it, ran its test, and found nothing.
