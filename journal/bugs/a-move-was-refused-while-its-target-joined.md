# A move was refused while its target joined

**How it showed.** With no fault, `move` said that every node at a site was unreachable. The planner had added a copy there a moment before.

**Found by.** Not recorded.

**Cause.** A member counts as down until its first answer.

**Fix.** A request counts one that has only just been added as up, if its node is.

**Cost.** None.

**Test.** `TestAMoveIsGrantedWhileItsTargetIsStillJoining`.
