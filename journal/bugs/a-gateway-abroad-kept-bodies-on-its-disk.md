# A gateway outside a service's sites kept its bodies on disk

**How it showed.** A body of over 256 KiB, in either direction, was written in the clear to the disk of whichever gateway it passed, even outside the spec's `sites`. The file was removed at once, but its blocks stayed.

**Found by.** Reading the code. It was a known limit at 60fc4d91.

**Cause.** The spool wrote bodies as they came.

**Fix.** Each of the spool's files is encrypted, by AES-CTR, with a random key that is only in memory. That holds at every node, so the spool need not know of sites. [Such a gateway now passes TLS on unread](../sites-at-the-gateway.md).

**Cost.** One pass of AES for each time that a large body is written or read. It was not measured.

**Tests.** `TestNoBodyCanBeReadFromTheSpoolsDisk`, `TestASpoolsFileIsReadFromAnyOffset`.
