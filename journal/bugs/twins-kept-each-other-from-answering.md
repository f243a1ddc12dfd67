# A machine and its copy could keep each other from being found

**How it showed.** `TestACopyAtTheSameAddressEndsThoughOnlyOthersHearBoth` failed once on a busy machine. Its log was not kept, so this cause is likely, and not proved.

**Found by.** Reading, and then a test in virtual time.

**Cause.** A third node told the original of its rival as soon as the copy had asked. If the original's turn came within the next handshake, it began a search of its own, during which it answers no other's.
Both ask every 2 s, so they could stay in step.

**Fix.** The third node tells the original only after the copy's search has found nothing, which is the only case that needs it. There is no cost.

**Test.** `TestATwinIsFoundThoughTheOriginalAsksJustAfterIt`.
