# An export that failed erased another that had succeeded

**How it showed.** Two exports to one directory overlapped. In three tries of five, one said "Exported", the other failed, and the directory was gone (P62). `salvage` shares that code.

**Found by.** A tester of the operator's tools.

**Cause.** The command saw that the directory was empty before it sent its request, and after any error it removed all that was there.

**Fix.** When its first bytes are due it locks the directory, and looks again. It clears up only a directory that it holds.
On a filesystem that cannot lock a directory, only the second look guards it.

**Cost.** None.

**Test.** `TestAnExportThatFailsLeavesAnotherAlone`.
