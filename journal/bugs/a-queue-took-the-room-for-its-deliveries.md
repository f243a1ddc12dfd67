# A queue took the room that its deliveries needed

**How it showed.** With a state of 1.5 GiB and 720 MiB free, 307 queued writes were accepted. None ran, and every other write got `full`.

**Found by.** An independent test of queued writes at 60fc4d91.

**Cause.** The queue leaves 384 MiB free. A write needed 256 MiB and a quarter of the state, and only a delivery would give room back.

**Fix.** A delivery needs at most 32 MiB for the state's size. Other writes of a large service are still refused until the queue has drained.

**Cost.** Queued writes can grow a large service to within 32 MiB of where small ones are refused.

**Test.** `TestAQueueThatHasFilledTheDiskCanStillDeliver`.
