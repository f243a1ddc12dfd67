# Another spelling of a path passed by the routes

**How it showed.** Beside `GET /` at `eventual`, `//balance` and `/balance;x` were read at that level and not at `/balance`'s. `/Order`, `/order/` and an HTTP/2 path
with a final space ran as reads, twice for one key.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began. Case and a final slash were already a known limit.

**Cause.** Other readings of a path were compared only for whether they are writes. Case and a final slash were no readings at all. HTTP/2 lets a space into the
path and the method, and in the request line that the app is sent it is a separator.

**Fix.** A request gets the strictest route of all its readings, levels included. A pattern that it only resembles counts too, if that is more specific than the one that it
matches. A less specific one must not, or `GET /` would decide for `GET /search`. A space gets 400.

**What remains.** Driftwell cannot know an app's own aliases or rewrites. They need patterns. The usual method overrides [are known](a-method-override-passed-by-the-routes.md).

**Cost.** Some reads become writes, or linearizable.

**Tests.** `TestAnotherSpellingOfAPathDoesNotWeakenItsLevel`, `TestASpaceInAnHTTP2PathDoesNotPassByTheRoutes`, `TestAKeyProtectsAWriteWhoseSpellingMakesItARead`, `TestRoute`.

**Review.** An independent review read the router, and found no spelling that gets a weaker route. `TestRouterAgreesWithServeMux` still demands every write that it did.
