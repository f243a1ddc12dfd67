# The answer of a killed shell looked whole, and so did that of a worker whose helper outlived it

**How it showed.** All these answers had neither a length nor chunks.

- A shell let its children read the request and write the answer, and was killed within 20 ms of the head.
- Debian's uWSGI, with `--harakiri 1`, killed a worker that was waiting in `os.system("sleep 4")`. The program had inherited the connection, and closed it when it was done. That took no haste at all.
- A forking server's child was killed before its parent had closed its own copy of the connection.
- A shell was killed, and the child that had read and written then exited.

**Found by.** A reviewer of [the kernel's notes](a-terminated-workers-answer-looked-whole.md) found the first. The developer who fixed it found the others, by looking for its siblings.

**Cause.** A connection was noted only if its closer had been killed, and its last reader or writer too. The shell had neither read nor written, and the others were not the closer.

**Fix.** The kernel's record of each process now names its parent. An answer is doubted if, of its closer, its last reader and its last writer, any two have been killed, or their nearest common ancestor has.
For an ancestor that has exited by itself, its parent stands in. If a worker kills its helper, that ancestor is the worker, which lives.

**Cost.** The records take 32 MiB of the kernel's memory for a node, in place of 8. A node took about 50 ms longer to start, on an overloaded machine.
A whole answer is doubted if the process that handed its connection down is killed before that is closed. So it is if a script that holds the connection itself ends with `kill 0`, which nothing tells from the first case.
So it is, too, if a server kills the child that has read and answered, and only then closes the connection. Before Linux 6.3 it is enough that the last reader was killed.

**What remains.** The search goes up seven generations. A living process that has read and written, and then closes the connection by a call of its own, is believed, though its parent has been killed and might have had more to say.
That is [a server which ends its answer](what-was-cut-short-looked-whole.md): to doubt it would refuse every answer of a daemon whose launcher was killed.
No rule can tell the two apart, by this reasoning. A launcher starts a child with the connection, waits for it, and is killed. The child reads, writes and closes. In one app the launcher would then have written more, and in the other it would have exited.
Every call that was made, and every byte that was sent, is the same. They differ only in code that never ran, so one verdict serves for both. Only refusing the second app's whole answers would catch the first's.
Expected to fail: `TestAShellThatIsKilledCountsThoughItsLivingChildEndsTheConnection`. [A killed CGI program](a-killed-cgi-programs-answer-looked-whole.md) and [load on the node](load-hid-a-killing.md) were found later.

**Tests.** `TestAShellThatAnswersThroughItsChildrenAndIsKilledAtOnceCounts`, `TestAWorkerThatIsKilledCountsThoughItsHelperOutlivesIt`, `TestAWorkerThatIsKilledCountsThoughItsParentClosesLast`,
`TestAShellThatIsKilledCountsThoughTheChildThatAnswersOutlivesIt`, `TestAShellThatExitsAndHasItsHelperKilledSpoilsNoAnswer`.
The notes were also run by hand, outside a container, against uWSGI, a forking server in Python, and `dash` as under inetd.
All 302 killings of the first two kinds were missed before, and none afterwards. None of 2,400 whole answers was doubted, of pages that kill helpers, break pipes, run `timeout` or leave threads behind.

**Later.** What remains is an assumption of [the fault model](../../docs/guarantees.md#what-driftwell-survives), and no longer an expected failure.
Plain tests show what Driftwell does then: `TestAShellThatIsKilledGoesUnnoticedIfItsLivingChildEndsTheConnection`.
