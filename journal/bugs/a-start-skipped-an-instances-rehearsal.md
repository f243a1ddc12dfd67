# A `start` skipped an instance's rehearsal

**Found by.** An independent test at 168e7f81.

**How it showed.** After a whole restore, instances took a halted release with no rehearsal. It failed half way through a migration, and the old code then served the result.

**Cause.** A change of power needs no rehearsal in the service, and instances with other code inherited that. The same command's `start` then counted as consent to the writes.

**Fix.** Only the command that brought the code can skip its rehearsal. A command is no consent to writes that its own release has left.

**Cost.** A repeated deploy is rehearsed again.

**Tests.** `TestCodeThatIsNewToAnInstanceIsRehearsedWhicheverCommandBringsIt`, `TestACommandIsNoConsentToTheWritesThatItsOwnReleaseLeaves`.
