# The archive of a forgotten key could not be erased

**Found by.** An independent test of instances at 60fc4d91.

**How it showed.** Once its service had been deleted, `archive erase NAME/KEY` denied that a key had existed. It also refused a service that had moved to a store of its own.

**Cause.** It needed the key's tombstone, which had gone with the directory.

**Fix.** For a key without a record, it takes the last incarnation from the archive. A store that the spec has left counts as unused. The sweep also lets the archive of a deleted key expire if the key is in use again.

**Test.** `TestCommandsReachInstances`, `TestADeletedKeysArchiveExpiresBesideItsNextInstance`.

**Cost.** Four listings for each instance in each `keep`.
