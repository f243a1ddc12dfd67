# What was cut short looked whole

Seven ways in which part of an answer passed for all of it.

| How it showed | Cause | Fix |
|---|---|---|
| A restart of a server with several workers, such as `php -S`, gave a truncated 200, which was saved and replayed. | An answer without a length counted as whole if the port was still open. A worker dies before the port that it shares is closed. | The container is asked whether it is being stopped, or whether the first process of the app or a sidecar is exiting. Both are so before any worker is killed. |
| By reading: nginx sends the last chunk when a server behind it is killed, and may outlive that by a moment. | Processes are killed one by one. | No answer that ends once the kill has begun is whole, however it is framed. |
| A worker that passed `resources.memory` left a truncated 200 in the same way. | The kernel kills only that process. | An answer without a length is not whole if the count of such kills has risen since it was last read before the request. |
| So did a worker that crashed by itself. | Only its parent was told. | Up to 64 of the container's processes are watched, from the head of the first answer without a length. Such an answer is not whole if one has since died of a fault, such as `SIGSEGV` or `SIGABRT`. |
| Over HTTP/1.0, as behind a default nginx, a move ended a stream cleanly. | Such an answer has no last chunk to withhold. | While one is served, closing its connection resets it, even if the node dies. TLS gets no chance to announce a clean end. |
| A stream got its last chunk when the primary lost its flusher. | That error wrapped `io.EOF`. | Only the source's own `io.EOF` ends a stream. No error of the gate's is one. |
| With `stop_grace`, `exec` exited 0 with part of a dump. | The stopping server hung up on the command, which took that for the end. | A command that ends while any container is ending exits with 125. |

**Found by.** A reviewer of 5eba9b2, who built the first case and the last three before the fixes began. An independent review of the fix added the fourth. Who found the other two is not recorded.

**What remains.** A server may give up an answer that has neither a length nor chunks, and go on or exit with a status, as after an uncaught exception. No fix is possible short of refusing every such answer, and so `php -S`:
a server that has nothing more to say makes the same system calls and sends the same bytes. A client that spoke to the app directly would be misled too.
The watch on crashes missed some, and [the kernel now counts them](a-workers-crash-was-missed.md). A worker that its supervisor kills [is noticed too](a-killed-workers-answer-looked-whole.md).

**Cost.** An answer without a length, or a command, that really finished just as the app was being stopped counts as cut short. So does the first such answer after any process was killed for its memory, or crashed. Each such answer costs two looks at the processes, which were not timed, and its container up to 64 descriptors in the node. A client of HTTP/1.0 may lose the last bytes before a reset.

**Tests.** `TestAnAnswerThatARestartCutsShortIsNeitherGivenNorSavedAsWhole`, `TestAnAnswerThatEndsDuringAKillIsNotWhole`, `TestAnAnswerWhoseWorkerRunsOutOfMemoryIsNotWhole`, `TestAStreamThatAMoveCutsShortDoesNotLookWholeOverHTTP10`, `TestAnAnswerThatIsGivenUpOverHTTP10DoesNotLookWhole`,
`TestAStreamDoesNotLookWholeWhenItsPrimaryLosesTheFlusher`, `TestAStreamIsInterruptedWhateverEndsItsPrimary`, `TestADumpThatAMoveCutsShortDoesNotSucceed`.

**Review.** An independent review added the watch on crashes (`TestAnAnswerWhoseWorkerCrashesIsNotWhole`), and a test of what remains, which is expected to fail: `TestAnAnswerWithoutALengthThatItsServerGivesUpIsNotWhole`.
A second review found that a process which was slow to die was counted at every look, and so could spoil later answers too: `TestAProcessThatIsSlowToDieIsOneCrash`.

**Later.** A spec can say `require_framing: true`, and every such answer is then refused (`TestASpecCanRefuseAnswersWithoutALength`). It is not the default, since CGI servers give no other kind.

**Later.** What remains is an assumption of [the fault model](../../docs/guarantees.md#what-driftwell-survives), and no longer an expected failure.
Plain tests show what Driftwell does then: `TestAnAnswerWithoutALengthThatItsServerGivesUpPassesUnlessFramingIsRequired`.
