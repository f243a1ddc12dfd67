# What an app saved as it stopped was dropped on a narrow link

**How it showed.** On SIGTERM an app wrote a dump of 120 MiB, with 20 Mbit/s to its copies. The node stopped after 35 s, while entries were still committing, and the next primary had none of it. A move of such an app was always abandoned.

**Found by.** A tester of the core, on real processes.

**Cause.** The wait for the last cut had a fixed limit of ten seconds.

**Fix.** It lasts for as long as an entry commits in every ten seconds.

**Cost.** Requests are refused for that long, in a move or a deploy too. A node that is killed first, as its unit does after eight minutes, still loses that cut, as in a crash.

**Tests.** `TestWhatAnAppWroteAsItStoppedIsAwaitedWhileEntriesCommit`.
