# Many files hid a wrong `state`

**How it showed.** By reading, and then in a listing: an app that had written 10,000 files outside `state` as it started used up the whole listing. A sidecar's data outside `state` was then never seen, nor perhaps the app's own, and sleep would have erased it.

**Found by.** Not recorded.

**Cause.** All containers shared one bound, and a listing did not say that it was partial.

**Fix.** Each container has its own bound. A partial listing is a doubt, as a changed file is.

**Cost.** An app with that many files outside `state` neither sleeps nor is moved by the planner, once it has had a write.

**Tests.** `TestAListingSaysThatItIsPartialAndHidesNoSidecar`, `TestFilesThatAreTooManyToListAreInDoubt`.
