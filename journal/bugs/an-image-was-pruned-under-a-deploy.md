# An image could be pruned under a deploy that had just found it

**Found by.** Reading, for what a deploy that sends no image relies on. It was not seen on a cluster.

**Cause.** A prune decided that an image was unused, and only then locked it. In between, a deploy could hold the image and find it in the store.
That deploy then went on with no image. The gap includes a walk through the whole catalog.

**Fix.** A prune asks again once it has the lock.

**Tests.** `TestAnImageThatADeployFindsDuringAPruneIsKept`.
