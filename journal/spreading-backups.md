# Spreading a site's backups

**The problem.** Each service put its backup at the nearest site, so all of a site's services chose alike. When one of twelve sites was lost, its 175 primaries all went to one node. On 70 sites that were equally near, 34 went to two.

**What was chosen.** Nodes within a site already drew lots, weighted by capacity. Sites within a fifth of the nearest in their band, but by 1 to 2 ms, now count as equally near, so the same lots decide between them.
In the unit test three such sites get a third each, where one got all. It replaces the rounding to whole milliseconds that instances had, which split sites at 9.9 and 10.1 ms.

**What it costs.** A commit can take up to 2 ms longer. That is a fifth of the main job's allowance, so the band is no wider. A flat 2 ms took a site at 6 ms for one at 4.

**What it does not do.** A site whose nearest neighbour stands alone still leaves it everything. [The balancer](balancing.md) now prices what each node would inherit.
