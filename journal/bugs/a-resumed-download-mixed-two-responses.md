# A resumed download mixed two responses

**How it showed.** An app streamed an export with `X-Total-Count: 20`. A row was added, and the primary moved. The client got a clean 200 with 21 rows.

**Found by.** A check of the promises from outside, at d08790f1.

**Cause.** The gateway repeated the read, and compared only `Content-*`, validators and digests. Any other field could describe another body.

**Fix.** All of the app's fields but `Date` must be the same, so the client has the second response whole. With a strong `ETag` the bodies are the same by the app's word, so the client has the first
response whole, and cookies, request IDs and timings may differ. We did not exempt an unchanged version, since a read may shuffle its rows and sign the result. Trailers cannot be mixed: only gRPC's are relayed, and a call is never resumed.

**Too strict at first.** That also broke off the downloads of every server that sends a request ID and no strong `ETag`, which 0.4.0 had resumed rightly. Timings and rate limits never describe a body, so they may now always differ.
An ID describes it only if the body repeats it, so the gateway searches the later body for its ID, and breaks off if it is there. A body with a `Content-Encoding` cannot be searched, and still needs the `ETag`.
An ID inside an archive, or in another encoding, is not found. The client then has a whole body beside the first request's ID.

**Cost.** A move now breaks off the downloads of an app that sends a fresh cookie or nonce and no strong `ETag`. An ID of a few characters can occur in a body by chance, with the same result.

**Tests.** `TestAResumedDownloadHasTheHeadOfItsBody`, `TestADownloadDoesNotGoOnWithAnotherRequestsIDInItsBody`.
