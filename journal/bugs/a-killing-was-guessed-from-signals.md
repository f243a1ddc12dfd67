# A killing was guessed from signals

**How it showed.** A whole answer without a length was refused if its process ended it by exiting, after a signal that it had blocked or taken by `sigwait`.
And one that a timer's signal cut short could look whole: of 2,800 children of a forking server that `SIGALRM` ended, 21 left no note.

**Found by.** The author of [the kernel's notes](a-terminated-workers-answer-looked-whole.md), and their reviewer.

**Cause.** A process passed for killed if it exited after a signal that could be fatal, and that no handler had taken. Not every such signal kills.
The program that marked it ran where the signal was sent, which may be in an interrupt, and the kernel skips a program that interrupts another.

**Fix.** No program looks at signals any more. A process has been killed if one of its threads ends though it has not called `exit`, and none has called `exit_group`. All of that is seen in the threads themselves.
Should the kernel skip the program at either call, answers are doubted [until the process next reads](a-lost-thread-spoiled-every-later-answer.md), and none passes for whole. The count of crashes has its tracepoint to itself again.

To take any thread's own exit for its process's would need no system calls to be traced. It was not built, since a thread that ends just as its process is killed would hide that.

**Cost.** Every system call on the machine takes about 15 ns longer: `getppid` went from 88 to 103 ns. The kernel needs `CONFIG_FTRACE_SYSCALLS`, and a node does as without BPF if that is missing.

**Tests.** `TestAWorkerThatExitsWithASignalBlockedIsNotKilled`, `TestAWorkerThatRunsAnotherProgramAndLosesItsThreadsIsNotKilled`. No test can make the kernel skip a program.
By hand, all 2,800 of those children now left a note, 500 of them while threads came and went. None of 100 whole answers after `sigwait` was doubted, where all had been.
