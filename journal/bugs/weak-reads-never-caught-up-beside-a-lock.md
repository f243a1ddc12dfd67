# Weak reads never caught up beside a lasting lock or stream

**How it showed.** `eventual` reads still lacked the last write after 330 s, beside a lock that was taken late or a subscription by `POST`.

**Found by.** An independent test of the first fix, before its release.

**Cause.** [Those now hide every cut](a-locked-job-was-shown-half-done.md), and a reader gives up on an old version only at a later commit.

**Fix.** Such a primary reports every 12 s, so readers stop and reads go to the primary. Without a lock it waits five minutes: an independent review
found that at 12 s, 69 of 183 session reads showed half of a streamed write of 22 s.

**Cost.** One small entry every 12 s. Beside a subscription by `POST`, weak reads can be five minutes old.

**Test.** `TestReadersKeepHearingThatCutsAreHiddenFromThem`.
