# A reader answered without the outside

**How it showed.** A read that asks an outside service got 404 from a reader, and 200 from the primary.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began.

**Cause.** Only the primary has the outbound network, and an app may turn a failed connection into any answer.

**Fix.** A spec with `outbound: true` gets no readers. It is still accepted, and `deploy`, `status` and `check` say why. Condemning only a reader whose network had refused a connection would
have been a guess, since an app can find out that it has no way out without trying.

**Cost.** The primary answers all the reads of such a service, even if the app calls out only in writes.

**Test.** `TestAReadThatNeedsTheOutsideIsNotAnsweredWithoutIt`.

**Review.** An independent review read the fix and its tests, and found nothing.

**Later.** A reader now has a network that it [cannot tell from the primary's](../readers-for-real-apps.md), so such a service has readers again.
