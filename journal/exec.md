# Running a command in the primary

**Problem.** People migrate databases and repair data from a shell. A command in the primary's container reads and writes state that is
not yet committed, so what it prints could show a write that is later rolled back. [exec.md](../docs/deploying.md#running-a-command) has the promises.

Nothing here was timed. These choices were made on paper, and the tests in `test/e2e/exec_test.go` hold them.

| Question | Chosen | Rejected |
|---|---|---|
| What is a command to the pipeline? | Background work, whose output passes the gate that streams use. The exit status is the last record of that output, so it needs no rule of its own. | A write request. A shell would then keep every cut from being quiet, stop the readers and block moves. |
| How is it kept from running twice? | The nodes first find a primary that is ready, which is safe to repeat. Only then does the client send the command, once. | An ID in the ledger. A retry would still have to say "in doubt", since no output can be replayed. |
| How is all that it started killed? | It has a control group of its own beneath the container's, which the container's freeze and limits cover. | Its process group, which a shell's jobs and any daemon leave. |
| Where is the flow control? | One `stream.Link` from the command line to the primary. | The windows of HTTP/2 and gRPC, which would hold tens of megabytes for a command that does not read its input. |

**Two surprises in libcontainer.** It starts every later process in the container's root directory on the node, which Driftwell unmounts
as soon as the app runs. And on cgroup v2 it forks straight into the container's control group. If a cut had frozen that group, the forking thread would
wait in `vfork`, which stops Go's collector and so the whole node. A start and a freeze therefore exclude each other. We found the second by reading, and
have not reproduced it.

With the gate taken out, `TestWhatACommandShowsIsSaved` fails.
