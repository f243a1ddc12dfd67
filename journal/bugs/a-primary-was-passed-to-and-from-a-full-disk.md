# A primary was passed to and from a full disk

**How it showed.** In `make soak-placement`, a move to a copy with under 256 MiB free stopped the service for good, with up to a hundred handovers a second. A drain did the same.

**Cause.** A primary whose disk is full hands over before it looks at its plan. The next one still had that plan, or was still being drained, and handed back.

**Fix.** The full one first abandons a plan that names it, and hands over to no member that is leaving or unfit.

**Cost.** Such a move costs two handovers before it fails. After such a drain, writes are refused until the new copy is ready to lead.

**Test.** `TestAPrimaryIsNotPassedToAndFromAFullDisk`.
