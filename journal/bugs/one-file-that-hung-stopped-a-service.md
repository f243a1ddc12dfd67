# One file that hung stopped a service

**How it showed.** Opening the primary's volume waited for ever, while the rest of its disk worked. The node counted as up, so no other took over, and no write was answered.
When a node did withdraw, `driftwell nodes` said only that its connections ended.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** The watchdog timed only its own write to its own file.

**Fix.** Its probe reads the block back from the disk, and every call that the logs and volumes make is timed too (`watchdog.Calls`). A node stays withdrawn while any is overdue.
It tells a peer that dials it so, in place of the first pong.

**Cost.** Two atomic additions for a read or a write, and a lock for a sync. One file takes down all of its node's members. An older node takes the notice for a connection that has ended, as before.

**Tests.** `TestAPrimaryWithOneFileThatHangsIsReplaced`, `TestAHangOfOneFileOrOnlyOfReadsIsNoticed`, `TestANodeThatHasWithdrawnSaysSo`.

**Review.** An independent review hung the files of the primary's image, and no write was answered for the two minutes that it waited. The app could not start, and the primary checks its image before it gives way, which hung too.
The reads of that check are now timed like the others: `TestAnImageFileThatHangsIsNoticed`. The failover then takes three times `limits.start_timeout` and half a minute more. Reading the code found no call that a tenant could make hang.
