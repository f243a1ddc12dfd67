# Hard links kept a node reading for as long as a tenant liked

**How it showed.** A tenant's image had one file of 64 MiB with 20,000 names. The node set out to read 1.2 TiB, and went on after the token was revoked.

**Found by.** An independent test at 168e7f81.

**Cause.** An image's checksum reads a file once for each of its names, and a hard link counted as 4 KiB.

**Fix.** The files behind all hard links of a tenant's image may have 8 GiB. To hash each file once would have changed the checksum of stored images, which would then count as damaged.

**What is left.** The checksum still does not end with its caller. It reads at most the tenant's limit on an image, and those 8 GiB.

**Cost.** A tenant's image with more is refused.

**Test.** `TestHardLinksCannotMultiplyTheReadingOfATenantsImage`.
