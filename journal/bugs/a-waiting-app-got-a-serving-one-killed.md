# A waiting app got a serving one killed

**How it showed.** A tenant had 200 MiB at a node, and two containers that held 95 and 65. With a frozen app of 65 MiB beside them, the kernel killed the
largest, which was serving, in three runs of three. An early start puts such an app at every voting replica by default, so a tenant whose services had fitted could lose a primary.

**Found by.** A review of the early start, and then real containers.

**Cause.** The waiting app counted like any other, and both the kernel and the runtime stop the largest. Tenants' apps already have the highest `oom_score_adj`, so it cannot be given a higher one.

**Fix.** A waiting app is stopped when its tenant, or all tenants, pass three quarters of their share, or when the machine is down to an eighth of its memory.

**The rest of it.** The node looks four times a second. An independent test at 60fc4d91 had a request take 450 MiB sooner than that, and the kernel killed the serving app in four runs of five.
So while a tenant has a waiting app, the kernel's limit on the tenant is now half a share higher (`container/loans.go`). The waiting apps are stopped if they outgrow that,
and the node's watcher holds the others to the share. The cost is that a tenant can pass its share by half for a tenth of a second. The machine's own memory is still only polled.

**Tests.** `internal/container/early_test.go`.
