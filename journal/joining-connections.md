# Joining two connections

**Problem.** Three pieces of code passed bytes between two ends. Each treated a failed write in its own way, and all believed `io.EOF`.
A test of ports at 60fc4d91 found four ways for a broken connection to look whole, and two for it to hang.

**Choice.** `stream.Join` is the only one. It passes on `io.EOF` and resets for anything else, and each kind of end decides what it returns.

## Last words

An interrupted end may have bytes on their way, such as a committed reply. They are passed on until the other end takes none for 10 s, or 5 s if that
is a client whose own write has failed. A server whose reply has failed gets 2 s in all, or it could work through a dead client's batch with its locks held.

Not chosen, and not built: reading and dropping the survivor's bytes, to unblock it. A client that only sends would then finish, and take that for success.
One fixed time for all would cut a long reply to a slow client.

## A container's end

The kernel's notes on hang-ups, which guarded HTTP responses without a length, now also say that the closer was exiting, and whether it failed.

| The process that ended the connection | The end is |
|---|---|
| was killed, or exited with a failure | a reset |
| called `close` or `shutdown`, or exited with status 0 as a child of inetd does | clean if the app still runs 100 ms later, and has not lost its server |
| closed a call that it had made after its stop signal | clean |

A kernel that takes no notes has every end judged as in the second row, and by the counts of crashes. It misses a worker that fails while its server lives on.

Wrong guess: that a `close` is always meant, and needs no wait. [Python closes its sockets as it fails](bugs/an-interpreter-closed-its-sockets-as-it-failed.md).

Not chosen: connecting to the port as a probe, since some servers bar an address that keeps hanging up. Nor judging after the hold, since a move
would then spoil a finished reply that a slow client had yet to read.

Wrong guess: that a call's note has the relay's port. The app's socket knows only the port that it asked for, so at first no note was found.

What is left: an app that catches its own failure and closes the connection, or a proxy in the container that does so for a dead server, ends it cleanly, as it would anywhere.
