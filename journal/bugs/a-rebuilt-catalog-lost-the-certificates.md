# A rebuilt catalog lost the certificates, and a new disk could not order any

**How it showed.** After a rebuild of the catalog, HTTPS hung at a node with a new disk: for a minute if the host's certificate had been renewed once, and for three if four times. That breaks P48 and P51.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** Nobody wrote the catalog's files back, so the node had no certificate. It numbered its challenge from nothing. The other nodes had a tombstone of that file with a higher number, so they ignored the challenge and failed it.

**Fix.** Any mirror writes back a file, or its tombstone, that is later than the catalog's. A write takes its number and stores it in one transaction, so it cannot undo that.

**Cost.** After a rebuild, one write to the catalog for each file, in the background. Nodes of 5eba9b2 write none back.

**Test.** `TestFilesOutliveARebuiltCatalog`.

**Review.** The cases that showed it now pass on real processes. But the fix could end a host's HTTPS at every node, for good. Files go back one at a time.
A node with a new disk found a certificate without its key, and ordered with a new key, over which the old one was then written. certmagic neither uses nor replaces such a pair.
A certificate that is not for the stored key now counts as missing, so the next handshake waits for an order: `TestACertificateThatIsNotForTheStoredKeyIsReplaced`.
By reading, an ACME account's key and its registration could be mixed in the same way, but only if that account had been made twice before the rebuild. That is untested.

**Since then.** [The sealed catalog](../sealed-catalog.md) has replaced this fix, and closed the cases that it left open after a rebuild or a restore.
