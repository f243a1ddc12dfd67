# A cut-off node had the last word on a deploy

**Found by** the scenario `host-moved` at 6258d9af, once it demanded that a deploy name the nodes that have not heard of it.

**How it showed.** One node was cut off, and another had lost the catalog. `deploy` exited 4 with "the catalog is unreachable".
The release was serving, the catalog was up, and nothing named the node that could still answer by the old spec.

**Cause.** The command tries up to three nodes while they say "unavailable", and printed the last one's error. The first had said
that the release was serving. A later one was among those that were cut off.

**Fix.** The API's error records that the release serves, and the command prefers the first such error to any later "unavailable".
It still tries the other nodes, since one of them may reach everybody. A node of 0.3.0 does not set the field.

**Tests.** `TestADeployDoesNotSucceedWhileItsNewHostLeadsNowhere`, and `host-moved`.
