# The answer of a killed CGI program looked whole

**How it showed.** Python's `http.server --cgi` reads a request, gives the connection to a program, waits for that, and closes. The program wrote `half`, and was killed.
That was given as a whole 200, 15 times of 15, and was saved and replayed.

**Found by.** A tester who attacked [the fix](a-killed-shells-answer-looked-whole.md), on real processes.

**Cause.** The living server was both the reader and the closer. So no two of the connection's users had been killed, nor had a common ancestor.

**Fix.** If the last writer has ended, the kernel goes up its ancestors to the eldest that has ended too, whose parent lives. The answer is doubted if that one was killed. So a script counts too that left the writing to its children.
It is not enough that the last writer was killed: that would refuse every script that ends with `timeout 1 tail -f log`.

**Cost.** A whole answer is doubted if its server hands the connection to a program, kills that on purpose, writes nothing more, and closes while it lives. Nothing tells that from a time limit.
It takes Linux 6.3.

**What remains.** A process that outlives a killed child, and ends the answer as if it were whole, is believed. busybox httpd and socat's `EXEC:` do so: they relay the program's output through a pipe, and hang up when that ends.
So does a script or a forked server that exits, without a call of its own to close the connection, after the child that wrote was killed.
No fix is possible that spares ordinary pages. One that runs a program for a second, kills it and sends what it printed has the same processes, and they make the same calls and send the same bytes. Only its author knows that this answer is whole.
To count every killing in a container [was tried](a-killed-workers-answer-looked-whole.md), and refused such pages. A crash, or a killing for memory, does count there. A program that sends its length is safe.

**Tests.** `TestAProgramThatIsKilledCountsThoughItsServerReadsAndClosesLast`, `TestAScriptThatOutlivesItsLastWriterAndExitsSpoilsNoAnswer`. Expected to fail: `TestAProgramThatIsKilledCountsThoughItsServerRelaysItsOutput`.

**Later.** What remains is an assumption of [the fault model](../../docs/guarantees.md#what-driftwell-survives), and no longer an expected failure.
Plain tests show what Driftwell does then: `TestAProgramThatIsKilledGoesUnnoticedIfItsServerRelaysItsOutput`.
