# A release that was too large for the catalog could never be replaced

**How it showed.** An operator deployed a spec with nearly 256 KiB of characters that JSON escapes. The deploy exited 0, every later one timed out, and the primary's node kept dropping its connection to the catalog.

**Found by.** An independent test of the catalog at 60fc4d91.

**Cause.** Only tenants' specs were bounded as they are stored. etcd's refusal of a large request was taken for a lost member.

**Fix.** Every spec is bounded at 1,400 KiB as JSON before it is accepted. etcd's refusals for size are final, and end no session. A service that already runs such a release must be backed up and restored with a smaller spec.

**Cost.** None.

**Test.** `TestARecordThatIsTooLargeForEtcdIsRefusedAndOneThatFitsIsStored`.

**A first try** bounded specs at 640 KiB, to leave room for a rival. That refused 240 KB of XML which 60fc4d91 ran. A write that skips its read also carries the record twice, so that one is now tried again after a read.
