# A live reader served a stale page from scratch

**How it showed.** `check` recommended `live` for DokuWiki, which then showed an editor the text from before the edit.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** DokuWiki trusts a rendered page in its cache if that is younger than the page's file. An edit reaches a reader after the time that it bears, so what
the reader had rendered in between passed for fresh. The cache was in `scratch`, where no write reaches it.

**Fix.** A spec with `scratch` gets snapshots in place of a live reader. `check` turns down `live` for it, and for an app whose reads leave files outside `state`.

**Cost.** Such a service's reads are less often answered nearby.

**Tests.** `TestDokuWikiShowsAnEditUnderTheReadersThatCheckRecommends`, `TestASpecWithScratchGetsNoLiveReader`.

**Review.** An independent review read the fix and its tests, and found nothing.
