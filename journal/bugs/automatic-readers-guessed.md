# Automatic readers guessed, and gave one user another's response

**Found by** an independent test at 168e7f81. None of these needed a fault but the last.

| Under `readers: auto` | Cause |
|---|---|
| Bob got Ann's private parcel, and the gateway could cache it for everybody. | Ten digits at the end of a query were taken for a time, and a response that was owed went to the next read that looked alike. |
| A desktop got the phones' page. | That debt ignored `Vary`. |
| A session saw a stored time go back, or a file shrink under `HEAD`. | Replies were compared without times and `Content-Length`, and the token was then lowered. |
| A session saw a running job as pending again. | A reader that had changed files as it started was believed. |
| A user who had just logged in got the guests' page. | A file of the image was taken to be public. |
| A `GET` that changed only memory was noticed too late. | The copy responded before the primary had run it. |
| The app got another `Accept-Encoding`, and a cut-off site waited 20 s to refuse an `eventual` read. | Both served the comparison. |

**Fix.** `auto` runs no readers, and the code that compared replies is deleted. [No stricter rule would have been right](../automatic-readers.md#why-they-were-withdrawn).

**Cost.** Such a service has no near reads but those of the gateway's cache.

**Test.** `TestUnderAutomaticReadersOnlyThePrimaryRunsTheApp`.
