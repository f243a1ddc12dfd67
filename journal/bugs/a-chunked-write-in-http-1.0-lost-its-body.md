# A chunked write in HTTP/1.0 lost its body

**Found by** an independent test at 168e7f81. A `PUT` that said HTTP/1.0 and had `Transfer-Encoding: chunked` emptied its document, and got 200.

**Cause.** net/http drops that field unseen in HTTP/1.0, so the app got `Content-Length: 0`.

**Fix.** The port looks for such a head in the bytes that it gives to net/http, and responds with 400. To demand a length would have been shorter, but nginx sends none for a `POST` with no body.

**Cost.** A search for line ends in each request that does not take the port's shortcut. It was not timed.

**Tests.** `TestMalformedRequestsGetProblems`, `TestOnlyAnOldHeadWithAnEncodingIsFaulty`.
