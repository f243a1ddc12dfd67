# A gateway that was cut off from the members used no other node

**How it showed.** A member's gateway lost its links to both other voters, and gave 503 though a fourth node reached all three.

**Found by.** A tester, on real processes.

**Cause.** Only a member was asked to relay.

**Fix.** After two seconds without a way to the primary, a gateway also probes the members that it cannot reach, through random other nodes within the spec's `sites`. Every node could already relay, so no message has changed.

**Cost.** Up to five more probes a second for each service in an outage. Each new TCP connection waits those two seconds.

**Tests.** `TestAMemberThatIsCutOffFromTheOthersGoesThroughAnyNode`, `TestAGatewayThatReachesNoMemberGoesThroughAnyNode`.
