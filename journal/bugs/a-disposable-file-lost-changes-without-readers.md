# A disposable file lost changes in a service without readers

**How it showed.** It was not seen. Before 0.5.0, `disposable` meant nothing under `readers: none`, so a spec could name a file with data and come to no harm. Since then a failover could lose that file's last acknowledged changes.

**Found by.** A review of 0.5.0's changes.

**Cause.** A prompt cut leaves out small disposable files that the write log cannot follow, whether or not the service has readers.

**Fix.** If the service runs no readers, every cut flushes those files like any other.

**Cost.** Such a service gets no prompt cuts while it keeps a disposable file mapped, as SQLite does its `-shm`. It is then as fast as without the key. That was not timed.

**Left.** With readers, a spec that names a file with data can still lose its changes. It also makes those readers answer wrongly, and `check` tests the list.

**Tests.** `TestAPromptCutHasADisposableFileThatIsToBeFlushed` and `TestOnlyAServiceWithReadersHasDisposableFilesLeftOutOfCuts`.
