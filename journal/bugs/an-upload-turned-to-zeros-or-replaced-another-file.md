# An upload turned to zeros, or replaced another file

**How it showed.** A client chose the last 128 bytes of a block. Its own file then read as zeros on every copy, and `verify` passed. Or, after a move, another client's file held its bytes.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** A block's checksum is XXH3, which can be steered to any value in seconds. A checksum of zero meant a hole. A full copy took any block that it had at hand, from an old
volume or from an earlier round, if the checksum matched. And a read that raced with a write trusted the checksum to show that its slot had been used again.

**Fix.** Checksums only find damage, and candidates. Only a block of zeros has the checksum zero. In its last round, a copy compares by SHA-256 every block that did not come from the pinned
version, and fetches what differs. A read checks afterwards that its blocks are still where they were. An image's whiteouts go by the SHA-256 of paths. The volume's format is unchanged.

These were looked at, and left. A write compares bytes before it calls a block unchanged. The encoder decodes each delta and compares bytes. `verify` uses SHA-256. The checksums of a state, of the index
and of an unpacked image only find accidents: nothing is skipped because they match. The other uses of XXH3 spread load.

**Cost.** A copy that reuses blocks, or takes several rounds, reads and hashes them once more at both ends, while the source pins its version. That is about a second of one core for each GB.
The protocol of copies has a new request. Until every node is upgraded, a copy therefore reuses nothing and takes one round, and a block that hashes to zero ends the primary before it is acknowledged.
A copy that 5eba9b2 has already got wrong stays so, until `verify` finds it. A block that it has turned to zeros is lost.

**Tests.** `TestABlockIsKeptWhateverItsChecksum`, `TestOneClientsUploadNeverReplacesAnothersFile`, `TestABlockThatHashesToZeroIsNoHole`, `TestAnOldBlockIsNotTakenForItsTwin`,
`TestAChangeThatKeepsItsChecksumReachesACopy`, `TestAReadDoesNotShowATwinThatTookItsSlot`.

**Review.** An independent review read every comparison of checksums that remains, and found none that skips a byte. The log finds its frames again after damage by a checksum with a random salt,
which a client cannot aim at. Copies apply a block that hashes to zero whether or not they know that the upgrade has ended.
