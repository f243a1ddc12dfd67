# `check` recommended live readers for an app that caches

**Found by** a trial of Directus 11.1.2 as a new user, at d08790f1.

**Seen:** a minute after public access to a collection was removed, the primary gave 403 and a far site still gave strangers 200.

**Cause:** the samples wrote and read items, which Directus does not cache. It caches permissions and its schema. No list of samples can show that an app caches nothing.

**Fix:** `check` recommends at most `snapshot`, whose readers are new processes. It still tries a live reader, since that can refute a tenant's word, and `--write` leaves a `live` that it has not refuted.

**Cost:** an app that is fit for live readers gets snapshots until somebody vouches for it, so reads that follow a write go to the primary more often.

**Tests:** `TestLiveReadersAreNotRecommendedForACacheThatNoSampleReaches`, `TestWhatCheckWritesIntoASpec`.
