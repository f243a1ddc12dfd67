# A test took a node for live that its peers had given up

**How it showed.** `TestEveryLiveNodeKnowsWhenDeployAndDeleteReturn` failed once on a very busy machine. With five or six copies of it for each core, under the race detector, it failed 6 times in 218:
the node without the catalog still said that the service was being deployed.

**Found by.** A run of the tests under load.

**Cause.** In the three failures that were traced, the founder had missed that node's heartbeats and taken it for down, so it did not tell it that the service was ready. That is the design: such a node answers 503,
and [hears the rest from its peers](a-node-heard-half-of-a-new-deploy.md). The test assumed that no node is ever taken for down.

**Fix.** The test demands the same, and as promptly, of every node that no other has taken for down. Unless heartbeats are missed, that is all four.
