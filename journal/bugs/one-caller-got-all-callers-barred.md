# One service's hanging writes got every other caller barred

**How it showed.** After three writes of one calling service had hung, another got 503 `full` at a path that never hung.

**Found by.** An independent test of calls between services at 60fc4d91.

**Cause.** All such calls come from one address, which did not count as private.

**Fix.** It does now, like a load balancer's.

**Cost.** A tenant's own services can restart its app as often as their writes hang.

**Tests.** `TestOneCallingServicesHangingWritesBarNoOther`.
