# `verify` could say that sound copies differ

**How it showed.** In a test, the call that pins a version failed after it had taken effect, and was made again. A copy that had only the second pin, as after a restart, was compared with one at the first.

**Found by.** A tester, by reading.

**Cause.** Both pins had the same name.

**Fix.** Each try has a name of its own.

**Cost.** None. A pin that nobody asks for lapses after 15 s.

**Tests.** `TestAPinThatIsRetriedDoesNotMakeSoundCopiesDiffer`.
