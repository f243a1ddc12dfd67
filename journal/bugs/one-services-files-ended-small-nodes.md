# One service's files ended small nodes

**How it showed.** Nodes had 1 GiB. An operator's service made 34,000 files with 16 kB of attributes each. The kernel killed its primary's node and then the next, and a neighbour lost its quorum.

**Found by.** An independent test under stress at 60fc4d91.

**Cause.** Each service could have 1 GiB of names in memory, whatever its nodes had. Only tenants had a share.

**Fix.** `replica/namememory` gives all of a node's open copies a quarter of its memory, whose limit it reads each second. A copy may have four fifths of what the others leave.
Members report their limits, and a primary gives its app `ENOSPC` at the least of them. It allows 1 MiB more, and renews that for a `DELETE`, so that a neighbour's growth refuses nobody a journal file.
A node is given no copy whose names are over twice its limit. A node of 60fc4d91 reports no limit and heeds none, so the new field needs no gate.

To stop the largest copy, as is done to tenants, was not chosen: every copy is as large, so the service could never delete anything. For the same reason nothing that is committed, stored or restored is refused.

**Cost.** On nodes of under 5 GiB an app gets `ENOSPC` sooner: at 205 MiB of names for each GiB.

**Left.** Readers' private files and block lists are outside the account. Stored names [got a bound later](stored-files-could-end-a-node.md).

**Tests.** `TestAnAppsNamesStopAtTheMemoryOfItsSmallestCopy`, `TestANodesWantOfMemoryRefusesNoNamesThatAreRestored`, and those of `replica/namememory`.
