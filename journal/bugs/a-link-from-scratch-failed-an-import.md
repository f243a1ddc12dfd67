# A link from a scratch directory fails an import

**How it showed.** With `scratch: [tmp]`, a deploy failed because `uploads/photo` was also `tmp/photo`.

**Found by.** An independent test of imports at 60fc4d91.

**Cause.** A file's bytes travel under its first name, and the node drops those that are in scratch.

**Still open.** To try: leave out scratch directories as the files are packed.

**Tests.** `TestAFileThatAlsoHasANameInScratchIsImported`, which is expected to fail.
