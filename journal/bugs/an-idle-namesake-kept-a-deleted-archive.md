# An idle namesake kept a deleted service's archive

**Found by.** An independent review of the fixes to pruning.

**How it showed.** A service was deleted, and its name deployed anew. With a `keep` of 8 s, every old object was still there after 30 s.

**Cause.** The sweep passed over every name that is archived, and a leader prunes only after a base, which an idle service never stores.

**Fix.** The sweep also lets the deleted namesakes of a live service expire. A deleted instance whose key is in use again still waits for that key's next base.

**Test.** `TestADeletedServicesArchiveExpiresBesideAnIdleNamesake`.

**Cost.** Each sweep makes a few requests to the store for each name that has been reused.
