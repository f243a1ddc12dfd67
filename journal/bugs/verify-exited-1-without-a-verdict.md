# `verify` exited 1 for a service that was only being deployed

**How it showed.** Exit 1 means that the copies differ, and it came with "is still being deployed".

**Found by.** An independent test of the operator's commands at 60fc4d91.

**Cause.** The command turned one kind of failure into exit 4, and left the others at the usual 1.

**Fix.** Every failure of the call that would exit 1 exits 4.

**Cost.** None.

**Test.** `TestVerifyExitsOneOnlyForItsVerdict`.
