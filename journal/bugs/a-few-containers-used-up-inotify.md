# A few containers used up everybody's inotify and message queues

**How it showed.** Once one container had made all the POSIX message queues that it could, no other got any. Four did the same for inotify instances, the host's own included.

**Found by.** A reviewer of 5eba9b2, by reading, before the fixes began.

**Cause.** The kernel counts these, and pending signals, for the owner of a user namespace too. The host's root owned them all.

**Fix.** The user namespace of a tenant's container belongs to that container's own root. The node may then lack the right to set its processes' limits, so each lowers its own as it enters.

**Cost.** One more short-lived process for each start. A node that has run a tenant's container leaves no core dump, since that process changes its user while it shares the node's memory.

**Tests.** `TestATenantUsesUpNoOthersInotifyOrMessageQueues`, `TestATenantsProcessesHaveTheirLimitsAndNothingOfTheNodes`.

**Review.** An independent review read the change and ran its tests under load. The owner has rights only from outside the namespace, where no process has its ID.
