# A machine and its copy both served

**How it showed.** A running node's disk was copied, and started at another address, as when a snapshot is restored to a new machine. For a service with f = 0, the other gateways went back to the copy's state,
and the original's went on with its own. Both acknowledged writes for as long as the trial ran, and `status` showed nothing wrong. With f = 1 the copy rejoined as after a crash, and no read was stale.

**Found by.** Not recorded.

**Cause.** A name was taken to have one process. A member that starts asks the catalog and the other nodes whether its group has gone on, but never its own earlier self.

**Fix.** A node asks whether another process answers under its name, and exits with status 2, with no clean stop, if one does. It asks before any member starts, at the address that it advertises and at the one in its mirror;
before it replaces another address in the catalog; and for as long as the catalog lists it elsewhere. So a copy gives way to an original that it can reach, and an original that returns gives way to the copy.
It also asks at its own address every 10 s, so that of two which advertise the same one, the one that it leads to runs on.
While it waits for the answer, and for good once it has had one, it does not answer the other. So two that ask each other do not both exit.

That left two at one address running if it led neither to the other, though a third node heard both. So every 2 s a node asks one of its peers, in turn, whether that one's session under its name is with another process.
That is only a hint, since a session can outlast its process for a moment. The peer is then asked to make a new connection to the address, and the node exits only if another process answers there.
That answer comes after the question, so the two ran at once, and nothing that is late from before a restart can end a node. The asker answers no such connection meanwhile, so two whose peers disagree do not both exit.
A peer that lists the node at another address finds nothing, or else a stale mirror could end the copy that has taken over. As before, the one that runs on need not be the one with the later writes.

**What is not fixed.** While the original is cut off, no fix is possible. The copy has the same disk and gets the same messages as if the original were dead, and must then serve. The original is as if merely cut off, and with f = 0 it needs nobody's leave.
The writes that it takes meanwhile stay on its disk, for `driftwell salvage`.

Two that advertise the same address are as good as cut off while that address leads neither of them, nor any upgraded peer of theirs, to the other.

**Cost.** A node makes one handshake with itself every 10 s. A start takes one more handshake, and up to 2 s for each of those addresses that drops packets. The question is an ordinary ping, which 5eba9b2 answers too.
A node also makes one small call every 2 s, whatever the size of its cluster. A peer of 5eba9b2 refuses that call, and is of no help.

**Tests.** `TestACopyOfARunningMachineDoesNotStart`, `TestAMachineThatReturnsEndsIfItsCopyHasTakenOver`, `TestACopyAtTheSameAddressEndsOnceTheOriginalAnswers`, `TestOfTwoTwinsOnlyOneFindsTheOther`,
`TestACopyAtTheSameAddressEndsThoughOnlyOthersHearBoth`, `TestAThirdNodeEndsTheTwinThatTheAddressDoesNotLeadTo`, `TestTwinsThatThirdNodesDisagreeAboutDoNotBothEnd`, `TestWhatIsLateFromBeforeARestartEndsNobody`.
Expected to fail: `TestAMachineThatIsCutOffDoesNotServeBesideItsCopy`.

**Review.** An independent review had a lone node ask itself, directly and through a relay, another node, and a namesake of another cluster, and it found no copy (`TestALoneNodeFindsNoTwin`). It added `TestARunningNodeFindsACopyThatTheCatalogComesToList`.
It found that the wait lengthened the time in which [a starting node passed for an older program](a-starting-node-passed-for-an-older-program.md).
By reading: both can exit if each reaches the other before either has ended, as when two machines start together behind one address, or the catalog's entry changes hands during a question.
Another left three idle nodes to ask at their own addresses for 45 s, with one of them cut off for half of that. None exited, and none logged a line about it. It only read the case of a load balancer.

**Later.** What remains is an assumption of [the fault model](../../docs/guarantees.md#what-driftwell-survives), and no longer an expected failure.
Plain tests show what Driftwell does then: `TestAMachineThatIsCutOffServesBesideItsCopyUntilItHearsOfIt`.
