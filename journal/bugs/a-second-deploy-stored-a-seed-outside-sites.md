# A second deploy stored a service's seed outside its `sites`

**How it showed.** A spec had `sites: [b, c, d]` and a `seed`. A deploy of a new image left the seed unpacked on a node at `a`.

**Found by.** An independent test at 168e7f81.

**Cause.** A first deploy goes to a node within the sites, but a later one went to whichever node the command had picked.

**Fix.** The plan of a later deploy names the live nodes within the sites, and the command sends an image only to those. A review found that an empty list meant any node. So a node that drains is now a last resort, and with none alive the deploy is refused.

**What is left.** A command of 0.5.0 still sends it anywhere. A site that a deploy gives up keeps the images of the releases
that a rollback can reach. To prune them there was not tried, since the new sites may not have them.

**Cost.** Whoever deploys a new image must be able to reach a node within `sites`, as for a first deploy.

**Tests.** `TestANodeOutsideTheSitesKeepsNoSeedAndNoKey` and `TestNoImageGoesOutsideTheSitesWhileTheirNodesDrainOrAreDown`.
