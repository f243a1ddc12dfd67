# A machine that `cluster create` added lacked `--outbound-deny`

**How it showed.** A tenant moved its app to the new machine, and reached a network that all the other nodes closed.

**Found by.** An independent test at 168e7f81.

**Cause.** A list named the flags to copy, and six had been forgotten.

**Fix.** The list now names the flags not to copy, so a forgotten flag is copied. A machine's own `--outbound-deny` is kept beside the cluster's. Each node's record has a digest of its outbound rules, and `nodes` warns if they differ, which finds the machines that were added before.

**Cost.** A flag that names a file, such as `--catalog-credentials`, needs that file on the new machine.

**Test.** `TestANewMachineTakesEveryFlagThatIsNotOfOneMachine`, `TestNodesWarnsIfOutboundRulesDiffer`.
