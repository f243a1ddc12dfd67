# The answer of a worker that was terminated at once looked whole

**How it showed.** [The kernel's notes](a-killed-workers-answer-looked-whole.md) missed three deaths within 20 ms of the head of an answer without a length: one by another signal than `SIGKILL`,
that of a child which answered what its parent had read, and one in a container's first such answer amid thousands of other killings.

**Found by.** Not recorded.

**Cause.** Only `SIGKILL` was marked. A killed closer passed for a helper if the reader lived. A container got its own table only after its first such answer.

**Fix.** A process is marked when it is sent any signal that could be fatal, and unmarked when a handler takes one. A connection is noted if a marked process closes it by exiting.
It passes for a helper's only if neither its last reader nor its last writer is marked. The writer alone would not do, since a worker may let a child write and then be killed.
Every container gets its table at its first connection.

**Cost.** 4 MiB more of the kernel's memory for a node. 350 KiB for every container, and 0.3 to 3 ms at its first connection. A thousand containers take 345 MiB. Programs run at each exit, exec and signal on the machine, and at each read or write of a socket.
For a process outside any container, a node adds about 0.1 µs to each: a TCP write of a byte went from 1.6 to 1.7 µs, a read from 1.4 to 1.5, and a handled signal from 1.9 to 2.0 (medians of 20,000, on a busy machine).
A process that took a signal by `sigwait` or `signalfd`, or keeps it blocked, and then ends such an answer by exiting without closing it, has that answer doubted.
The count of crashes shares a tracepoint with a program now. By our reading of Linux, one that preempts itself can then miss a crash while a preempted process is using a BPF table on that processor.
That has no test, since the kernel that was at hand does not preempt itself.

**Tests.** `TestAWorkerThatIsTerminatedAtOnceCounts`, `TestAChildThatAnswersWhatItsParentReadAndIsKilledAtOnceCounts`, `TestAWorkerThatIsKilledInItsContainersFirstAnswerCountsAmidAFloodOfKillings`,
`TestAServerThatOutlivesASignalWithoutAHandlerIsNotKilled`. The notes were also run by hand against uWSGI and gunicorn, outside a container. None of 600 whole answers was doubted, of pages that kill
or terminate helpers, break pipes or handle signals, and all 12 killings counted. Of a forking server's children, 3,000 of 3,000 that `SIGTERM` ended counted, half of them with threads.

**What remained,** all within those 20 ms.

- The kernel skips a program if its event interrupts another on the same processor, as a timer's signal can. Of 2,000 children that `SIGALRM` ended on a busy machine, 8 left no note, and the kernel counted 8 skips.
  The form of program that is not skipped cannot read a signal's target without declaring the GPL as its licence. It has no test, since it cannot be made to happen.
- Before Linux 6.3 the kernel does not say who writes, so a child that answers for its parent is missed there. No test can show that on a later kernel.
- A process that neither read nor wrote last, such as a shell whose children do the writing, looks to the kernel just like a helper that inherited the connection.
  To count it spoils [whole answers under uWSGI](a-killed-workers-answer-looked-whole.md).

**Review.** An independent review ran eleven kinds of CGI program, outside a container, under Apache, lighttpd, busybox httpd, socat, and socat as an inetd: shells with `timeout`, traps, broken pipes and helpers that they terminate, Perl's alarms, PHP, Go and Java.
None met the false alarm of a blocked signal. It found and fixed two things.

- Readers and writers were noted only after a node's first answer without a length, so a terminated helper spoilt that one. Before then, a shell that ends its helper as it exits had 2 of 5 whole answers doubted, and afterwards none of 20.
  All programs are now there from the start (`TestAHelperThatInheritedTheConnectionSpoilsNoAnswer`), and note only containers' connections.
- A fatal signal was forgotten if it waited, blocked, while a handler took another. Its delivery now marks the process again (`TestAWorkerThatDiesOfASignalThatItHadBlockedCounts`).

It only read what happens at the limit of 64 programs on a tracepoint: the node takes back those that it has attached, warns, and starts.

**Since then,** [the shell counts](a-killed-shells-answer-looked-whole.md), and [no program looks at signals](a-killing-was-guessed-from-signals.md), which ends the false alarm, the skips and the shared tracepoint. Of the three, only the case before Linux 6.3 is left.
