# An export was called done before it was on the disk

**How it showed.** `export` said "Exported", the machine lost power, and the directory was gone. So was the data, if the service had been deleted meanwhile. `salvage` did the same.
A disk that failed the writes later went unreported too.

**Found by.** Not recorded.

**Cause.** Neither command synced what it had written. `backup` did.

**Fix.** They sync the target's filesystem before they report success.

**Cost.** They wait for that, and for whatever else is being written there.

**Tests.** `TestAnExportOutlastsAPowerLoss`.

**Review.** An independent review read the fix and found nothing.
