# A host that was given up was still served

**How it showed.** By reading: a deploy that gave up a host succeeded though a node had not heard of it. That node went on sending the host's requests to the service, even once another had claimed the host.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** Only a change of routes or levels made a deploy wait for all nodes.

**Fix.** So does the loss of a host (`Spec.MayUndercut`). The next holder may be another tenant, who never sees that failure. So the service's record lists the host until all nodes have heard, and a deploy that takes a listed one needs them all too (`catalog/vacated.go`).
A node of 5eba9b2 lists none, and drops the list if it writes the record.

**Cost.** Such a deploy exits 4 while any node is down, though its release is serving. A record has one more field, and a deletion makes one more write to the catalog. After a rebuild of that, deleted services' hosts need all nodes once more.

**Tests.** `TestWhenASiteThatHasNotHeardMayUndercutARelease`, `TestTakingAHostThatWasGivenUpSucceedsOnlyOnceAllNodesHaveHeard`.

**Review.** An independent review found five ways in which the next holder's deploy still succeeded. The first fix kept one mark for each host, in etcd alone, and only for a release's own hosts.
A deletion stops only a quorum, so a copy that is cut off goes on answering. A release that fails has had its hosts led to it. A service's name may have been another's host. A service that took a host, and gave it up, overwrote the first one's mark.
And a rebuild lost all marks. Besides, a tenant could leave marks without end, and `secrets set` had come to need the catalog. The list is now in the record, has every claim that it loses, and is bounded
(`TestEveryWayOfLosingAHostMakesItsNextHolderWaitForAllNodes`, `TestARebuiltCatalogKnowsWhichHostsWereGivenUp`, `TestATenantCannotFillTheCatalogWithHostsThatItGaveUp`, `TestAChangeOfSecretsNeedsNoCatalog`).
A node whose disk refused a record also counted as having heard, of a raised level too, though a restart would undo that (`TestANodeThatCannotSaveARecordHasNotHeardOfIt`).
A second review found that [a name which was deployed again](a-deleted-service-answered-for-the-next-of-its-name.md) waited for nobody. And a node that had cached a record while it ran 5eba9b2 never took that revision's list,
so a deploy through it waited for nobody even after its upgrade (`TestAMirrorTakesTheVacanciesThatAnOlderProgramLeftOutOfItsCache`). News of a host's second holder also passed for news of the first one's loss,
so a node without the catalog led the host back to the first once the second was gone. All nodes are now given the first one's record too (`TestNewsOfAHostsNextHolderDoesNotPassForNewsOfItsLoss`). It read the rest for needless waits and growth without bound, and found neither.
