# A move behind a small save never ended

**How it showed.** An app saved 62 KB at each stop, and the link to its next primary had 0.15 Mbit/s. The move stopped and restarted it some 80 times in three and a half minutes, and was still trying. Nothing was lost.

**Found by.** Somebody who had not written the default stop, on real processes.

**Cause.** After a save of up to 64 KiB, the offer of the lead travels behind it. The old primary stood again after 0.4 s without an answer, won, started the app, and tried again with a new save in the way.

**Fix.** A member whose last offer led to no other leader waits until the next primary has the whole log, whatever the size of the save. A lower threshold would only move the fault to narrower links, and to wait always costs every move a round trip.
On such a link the app is still stopped twice.

**Tests.** `TestAMoveEndsThoughASmallSaveIsSlowToArrive`.
