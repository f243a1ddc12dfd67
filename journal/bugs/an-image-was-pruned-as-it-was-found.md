# An image was pruned as it was found

**Found by.** Reading, and then an independent test at 60fc4d91.

**How it showed.** A service deployed during another's `archive erase` had no image in the archive.

**Cause.** It found the image while the removal was on its way.

**Fix.** It looks again at each flush for 90 s, and once after that. A failover in that time looks only once.

**Test.** `TestAnImageThatIsPrunedAsItIsFoundIsStoredAgain`.

**Cost.** One request.
