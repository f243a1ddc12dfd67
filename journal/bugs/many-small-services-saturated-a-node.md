# Many small services saturated a node, and nothing was refused

**How it showed.** In virtual time, forty services kept a gateway's run queue long with 2,000 requests a second, and none was refused. A gateway that did refuse for want of CPU did not set `driftwell_overloaded`.

**Found by.** It was a known limit.

**Cause.** A gateway looked at its run queue only for a service with 64 requests in progress.

**Fix.** It also looks once all services together have 256. It then refuses those that send at least an average share, so one service's flood still spares its small neighbours. The metric has the bottleneck `gateway`.

**Cost.** Two atomic additions for each request. Nothing was measured on real nodes.

**Tests.** `TestManySmallServicesThatSaturateANodeHaveTheirExcessRefused`, `TestSmallServicesAreNotRefusedBesideOneThatFloodsTheNode`.
