# A login form replaced a static file in the cache

**How it showed.** A user who had logged in got a script once, and then the app's login form at its URL, until the next deploy. No stranger had asked.

**Found by.** An independent review of the gateway's fixes.

**Cause.** After a user's miss, the gateway reads a static file again as a stranger. It kept any 200, and some apps give strangers a form at every URL.

**Fix.** That read is kept only if its status and body are those that the user got. A real stranger's response is still kept, as a `static` route allows.

**Cost.** The user's body is held until the second read ends, and both are hashed once.

**Test.** `TestWhatTheAppShowsAStrangerDoesNotReplaceAUsersStaticFile`.
