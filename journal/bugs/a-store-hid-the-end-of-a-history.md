# A store hid the end of a history

**Found by.** A review, and then a test with an imitated listing. No real store is known to do this.

**Cause.** A search trusts a store that has listed 3,900 names in order. One that lists the newest segments after those, as two joined shards might, is never asked for them.
A primary or a tombstone would show that the end is too early. A lost cluster has neither, so `restore --at now` would give an old state, and no error.

**Fix.** A rebuild that has only the store's word for the end first lists all of that timeline's segments, and is refused if a later one was hidden.

**Cost.** One request for each thousand segments in such a restore: about 1,300 for a month of constant writes. That was not timed.

**Test.** `TestAStoreThatListsTheNewestSegmentsLastGivesNoOldState`.
