# A command's terminal ended early

**How it showed.** Under `exec --tty`, a command closed or redirected all three of its streams, and later wrote to `/dev/tty`, as a prompt for a password does. That output was lost, and if it was long the command hung.

**Found by.** A tester of sidecars and real apps, on real processes.

**Cause.** The node's end of a terminal reads as ended whenever nobody has the other end open.

**Fix.** The node keeps the other end open until the command has exited.

**Cost.** One more descriptor for each such command.

**Test.** `TestATerminalLastsAsLongAsItsCommand`.

**Review.** On real processes, commands left a daemon on the terminal, stopped its output, locked it, lost their client, and were cut short by a move. None hung, and the node kept no descriptor.
