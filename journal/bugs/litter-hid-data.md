# Names of litter hid data

**Found by.** Reading the code of [layers](../layers.md). The first two were then seen on a cluster.

| How it showed | Cause | Fix |
|---|---|---|
| An app opened `/events.log` at its start, appended to it in a write, and served it. A live reader gave a linearizable read the empty file, beside the newer `state`. | To open a file for writing gives a live reader its own copy. A change to the primary's log did not replace the reader. | It does now. Only bytecode and the JVM's counters are excepted. |
| A reader answered a read that had saved `/tmp/session`, or bytes in a `.lock` file. | Any change under a litter's name was excused. | After its start, a reader's temporary files must be gone when it answers, and its new lock files empty. |
| A new image left a SQLite file in `/tmp` or a store's `000003.log` behind, without a word. So it did all of `/tmp` for a spec with no `state`. | Only names were judged. | A binary log or a binary file of whole pages holds up a deploy. A first cure went by SQLite's mark, and so missed bbolt and LMDB. Without a `state`, so does any file in a directory named like `tmp` or `logs`, outside `/var/log`. |
| `export` left out a layer that had only files named like logs. | The same. | Only `/var/log`, bytecode, pid and lock files count for nothing. |
| An app with no `state` that changes the mode of an unlinked file counted as busy. | The file was judged by the name that it once had. | A file without a name counts as memory. |
| A write that changed only litter and then sent a 401 could run again under its key. | The primary counted no change to litter. | It counts those apart, for this purpose alone. So an app that logs outside `scratch` gives 422 to a client that keeps its key after a challenge. |

**Not chosen.** Telling from a copy's access time whether a live reader has read its own log. That misses a size from `stat`, and a mapping.

**Cost.** If the primary and a live reader both log to a file outside `scratch`, each of the primary's lines replaces the reader. A read that fills a cache goes to the primary.
One read's temporary file can spoil another's answer, which is then refused. `scratch` avoids all three, and the events say so.

**What remains.**

- With a `state`, a text log or a plain file in `/tmp` stayed behind at a new image with no refusal, until [names stopped deciding that](names-gave-files-up.md).
- A socket outside `/run` outlasts a crash, as in Docker. An app that binds it without removing it first did not start again.

**Tests.** `TestAReadersOwnCopyOfALogDoesNotHideThePrimarys`, `TestAReaderDoesNotAnswerOnceItHasChangedAFileOfItsRoot`, `TestDataUnderALittersNameHoldsUpANewImage`,
`TestAnExportLeavesOutLayersThatHaveOnlyTraces`, `TestAFileWithoutANameIsNoChange`, `TestThePrimaryCountsItsChangesToLitterApart`, `TestAClientThatAnswersAChallengeMayKeepItsKey`.

**Later: no excuse for logs.** A reader that had added to `/audit.log` still answered, and the line was lost. No name shows that a log is of no value, so a reader now refuses, as for any other file.
An app that logs its reads outside `scratch` thereby loses its readers, and an event says to list the directory. `init` lists `/var/log`, and a release that 0.4.0 deployed has no layer, so neither is affected.
A live reader also compares the litter of its start after each answer, within the 1 MiB that it may compare, since a store through `mmap` moves no time. That was not timed.
(`TestAReaderDoesNotAnswerOnceItHasAddedToALog`, `TestALiveReaderDoesNotAnswerOnceItHasStoredIntoLitterOfItsStart`)
