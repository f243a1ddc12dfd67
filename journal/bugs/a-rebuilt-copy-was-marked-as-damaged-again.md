# A rebuilt copy was marked as damaged again

**How it showed.** The sync after the mark's removal failed. The copy served, and a later power cut brought the mark back.

**Found by.** `TestEveryOperationInTurn`, which a reviewer of 5eba9b2 wrote to fail each disk operation in turn.

**Cause.** The next run saw no mark, and never synced the directory.

**Fix.** Each run syncs it first.

**Cost.** One more sync as a member starts.

**Tests.** `TestARebuiltCopyStaysTrusted`. `TestEveryOperationInTurn` found it, and is `make soak-operations`.
