# A write was queued beside a node that forgets keys unrecorded

**How it showed.** By reading. If a node of ee1446f was the primary between a queued write's first run and a much later delivery, the write could run twice.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** That program removes old keys without raising the ledger's horizon (I13), and a later primary cannot tell that any are gone.

**Fix.** While the catalog lists such a node, a gateway treats a queued route as any other, as that node's own gateway does. No node goes back to that program, so none can lead after a write has been queued.

**Cost.** Until the last such node is upgraded or removed, those routes wait for the primary, and give the app's answer in place of 202.

**Test.** `TestNoWriteIsQueuedWhileAPrimaryCouldForgetItsKeyUnrecorded`.

**Review.** An independent review saw the gateway's test fail without the fix.
