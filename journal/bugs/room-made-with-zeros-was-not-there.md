# Room that was made with zeros was not there

**How it showed.** PostgreSQL reached its quota, and after a move did not start until a deploy raised it. It extends its tables by writing zeros, and panics if it is then refused those pages.

**Found by.** Not recorded.

**Cause.** Zeros are not stored, and so were not charged, nor was `fallocate`. An app could make any amount of room, and was refused once it had filled more of it than the overdraft.
Found on the way: at a full state only `pwrite` could overwrite a file, since any other call was taken for an append. And a `pwrite` with `O_APPEND`, which does append, was let in uncounted.

**Fix.** Under a quota such a block is *reserved* (`volume/reserve.go`): a hole, with a bit that charges for it. The bits are part of the state, so they are in cuts, copies, checkpoints and the Sum.
A backup lists them in a PAX record, and a restore reserves those and no other zeros. A write to a full state is placed by its descriptor's position and flags, from `/proc`.
There `fallocate` is counted with the writes that are still cached, or both could be given the same room.

**Cost.** An app that preallocates reaches its quota sooner, as it would on a disk. A new operation in cuts and indexes, which is written only once every node has been upgraded; 5eba9b2 passes over the PAX record.
Zeros from before then, or from a time without a quota stay uncharged, and have only the overdraft. So does room that is allocated past a file's end.

**Tests.** `TestRoomThatWasWrittenWithZerosCanBeFilled`, `TestRoomThatWasMadeCanBeFilledAfterAFailover`, `TestAFileIsChargedForWhatWasWrittenOrAllocated`, `TestReservedRoomIsCarriedAndNoMore`,
`TestRoomThatCachedWritesWerePromisedCannotBeAllocated`, `TestRandomCallsAtTheQuotaLoseNothing`,
and `TestPostgreSQLStartsAgainAtItsQuota` among the examples.

**Review.** An independent review tried scattered zeros and huge allocations, and found [two bugs](filled-room-could-not-be-restored.md). Imported zeros are [now reserved, and older ones cannot be](imported-zeros-were-not-room.md).
