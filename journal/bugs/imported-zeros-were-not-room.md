# Imported zeros were not room

**How it showed.** An app whose preallocated files came from an import or its image was refused, at its quota, when it filled them.

**Found by.** Not recorded.

**Cause.** An import kept every block of zeros as a hole, and [reserved](room-made-with-zeros-was-not-there.md) none.

**Fix.** A stream that is made from a directory lists as reserved all of a file that is no hole on its disk: the whole file if it has as many blocks as its size, and otherwise what `SEEK_DATA` finds.

**Cost.** Such an import needs a `resources.disk` as large as its files were on their disk. The record is the one that backups have, which 5eba9b2 passes over. Nothing is reserved until every node has been upgraded.
In a file that has holes, room that was allocated and never written is taken for a hole too.

`export` and `salvage` wrote reserved room as holes, so an import of that had none. They now write it out as zeros, and so need as much disk as the app was charged for.

**Older zeros cannot be mended.** Under 5eba9b2, to write N zeros and to `ftruncate` to N left the same volume, and the same backup. So a later program must treat both alike. If it charges them, an app with a sparse file
larger than its quota, such as LMDB's map, is full at once. If it lets them be filled uncharged, any such file voids the quota. If it does neither, the room is not certain. Only the last harms no app that is within its quota.

**Tests.** `TestRoomThatWasImportedAsZerosCanBeFilled`, `TestAnImportReservesWhatTookRoomOnTheDisk`, `TestAnExportThatIsImportedHasTheRoomThatItHad`. `TestRoomThatWasMadeBeforeTheUpgradeCanBeFilled` is an expected failure.

**Review.** An independent review found that `export` wrote those zeros while the stream waited. A node ends a download that waits for five minutes, so a state with tens of gigabytes of room could not be exported to a slow disk.
They are now written once the stream has ended: `TestAnExportIsReadToItsEndBeforeItsRoomIsWritten`.
