# Two crashes, however far apart, made Webdis hang on long writes for good

**How it showed.** In a test. A server that [stalls on `Connection: close`](connection-close-hung-webdis.md) died twice while it was asked about that, with a sound start in between. From then on it was sent that field,
so each long write would hang, restart the app and end `in-doubt`, until the next release or the node's restart. No answer was wrong.

**Found by.** A review.

**Cause.** A release was given up at its second hang-up, as one that dies of the question. The first was never forgotten, though the server had since answered.

**Fix.** A release that has once been found to stall is known to survive the question, and is never given up. It is still asked at each start, since to leave the field out wrongly could let a body run as a request.

**Cost.** None.

**What remains.** A server that dies of something else during both of its release's first two questions at a node cannot be told from one that dies of them.
To go on asking would kill the second kind at every start. To leave the field out unasked could let a body run as a request. The node asks again once it has restarted, or after a deploy.
`TestAServerThatDiesDuringItsFirstTwoQuestionsIsAskedAgain` is an expected failure.

**Test.** `TestAServerThatHasStalledIsAskedAgainHoweverOftenItDies`.

**Later.** [A declaration has replaced the question](connection-close-hung-webdis.md), so this bug and its tests are gone.
