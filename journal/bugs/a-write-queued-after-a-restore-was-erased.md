# A write that was queued after a restore was erased

**How it showed.** A site that was cut off during `delete` and `restore` went on giving 202, and erased those writes when it heard.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** A tombstone erased the whole queue of its incarnation.

**Fix.** If the same tenant uses the name again, what still waits is listed as `orphaned`. A holder records the tenant beside the queue, so that another tenant is never shown it.

**Cost.** A deleted service's queue is erased 3 s later. The log has one more kind of entry.

**Tests.** `TestAWriteThatIsAcceptedAfterARestoreRunsOrIsListed`, `TestWritesThatOutliveTheirServiceAreKeptOnlyForItsTenant`.
A deploy in place of the restore is no different: `TestAWriteThatIsAcceptedForADeletedServiceIsListedAndDoesNotRunInTheNext`. Such a site cannot tell a deletion from any other silence, and so must go on giving 202.

**Review.** An independent review tried holders whose mirrors are behind, and found [two ways to another tenant](queued-writes-were-shown-to-the-next-tenant.md).
