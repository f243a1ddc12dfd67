# A holder that was repaired lost its earlier writes

**How it showed.** One record rotted in a holder's log of queued writes. The holder found that, and was sent the write again. Much later the other holder was lost while this one restarted, and an older write never ran.

**Found by.** Not recorded.

**Cause.** The rotten record stayed in the log, and a log that is opened keeps only what follows its last damage. Rot in a record that no longer counted was not even looked for.

**Fix.** The scrub reads every record, and the requests before a rotten one are written again at the end, so that the log can be cut after it.

**Cost.** The scrub also reads what is waiting to be compacted.

**Tests.** `TestRotThatWasFoundDoesNotCostEarlierWritesAtARestart`.
