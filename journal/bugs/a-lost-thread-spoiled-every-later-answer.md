# One lost thread spoiled every later answer of a living server

**How it showed.** By reading: a kernel that preempts itself may skip the program that notes a thread's call of `exit`. All of that server's later answers without a length would then be refused, until it was restarted.
A test showed the same with a thread that seccomp ends.

**Found by.** A tester who attacked [the fix](a-killing-was-guessed-from-signals.md), by reading.

**Cause.** The thread's end marked its process as killed, and only running another program took the mark away.

**Fix.** A process loses the mark when it reads a TCP socket, or starts a thread or a child. If it is being killed just then, the end of that thread marks it again, before its connections are closed.

**Cost.** One more look at a table for each such call. The answers that end before the server's next read are still doubted.

**Tests.** `TestAServerThatLostAThreadBeforeItReadIsNotKilled`.
