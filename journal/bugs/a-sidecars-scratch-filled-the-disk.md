# A sidecar's scratch filled the node's disk

**How it showed.** A tenant with `--disk 400MiB` wrote 1,098 MiB to the `scratch` of three sidecars. Two nodes' disks filled, and another tenant's writes got 503.

**Found by.** An independent test at 168e7f81.

**Cause.** Each container had a scratch disk of the whole quota, and the watcher of tenants knew only the app's.

**Fix.** An app and its sidecars have one disk, with a directory for each. So the kernel enforces the quota for them together, and the watcher sees all of it.

**Cost.** A container that fills the quota now leaves none for the service's others, as the manual has always said.

**Test.** `TestAnAppAndItsSidecarsShareOneScratchQuota`.
