# A recovered service showed what one disk held

**How it showed.** By reading. After `recover` the founder answered reads at once, and its log may end in a write that no other disk has. If that one disk was then lost, the next `recover` undid a write that had been read.

**Found by.** Not recorded.

**Cause.** Only writes waited for copies at f+1 sites.

**Fix.** Reads wait too, while enough sites are up to make those copies. With fewer, more than f have failed already, and the service still answers reads.

**Cost.** After a recovery, reads resume only once the copies are made, and not at all while the sites that are up cannot take one. `status` says so, and `export` works meanwhile.

**Review.** An independent review read this against the promises. "Enough" is 2f sites. What such a read shows can be undone only by the loss of a further disk and another `recover`, which may lose acknowledged writes too. The README now says that its promises end there.

**Tests.** `TestARecoveredServiceShowsNothingThatOneDiskCouldLose`.
