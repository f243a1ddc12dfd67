# A starting node passed for an older program

**How it showed.** By reading, and then in a test of one call. A node answers its peers from before it has any handlers, and said of each call that it has no such method. Peers take that for a program without a queue:
they counted its queued writes as none, kept an empty reading of its clock for five minutes, and did not wait for it to date a write.
The gap used to last while the node opened its disk. [The search for a copy of the machine](a-machine-and-its-copy-both-served.md) added up to 4 s, and 2 s at every start of a node that cannot reach its own address.

**Found by.** A reviewer of the fix for [a machine and its copy](a-machine-and-its-copy-both-served.md), by reading.

**Cause.** One answer stood for both "never" and "not yet".

**Fix.** Until all of its handlers are in place, a node answers that it is still starting. To any program, 5eba9b2 too, that is a call that was not sent.

**Cost.** None.

**Tests.** `TestANodeThatIsStartingDoesNotPassForAnOlderProgram`.
