# A deleted service answered for the next of its name

**How it showed.** By reading: a service with readers and weak reads is deleted while a site with a copy is cut off, and its name is deployed again, perhaps as `linearizable`. Both commands succeed.
That site goes on answering from the deleted service's state, by its old spec, which breaks P16 and P22.

**Found by.** The second reviewer of the fix for [a host that was given up](a-host-that-was-given-up-was-still-served.md), by reading.

**Cause.** A deploy waited for all nodes if it took [a host that another service had lost](a-host-that-was-given-up-was-still-served.md), and a deleted service of the same name did not count as another.

**Fix.** When a service's copies lose the right to answer alone, by a deletion or a release, its record lists that like a lost host (`ownCopies` in `catalog/vacated.go`). Until all nodes have heard,
a deploy or restore of the next service of that name needs them all. A site that is cut off [may serve](../../test/promises/promises.md) and cannot be told, so it still answers, but no command says otherwise.
A name whose copies never answered alone waits for nobody. A node of 5eba9b2 lists nothing, and drops the list if it writes the record.

**Cost.** Such a `deploy` or `restore` exits 4 while any node is down, though the service is serving. So do its later deploys, until that node is back or removed.

**Tests.** `TestANameWhoseCopiesAnsweredAloneIsDeployedAgainOnlyOnceAllNodesHaveHeard`.
