# A resumed download mixed two responses

**How it showed.** An app streamed an export with `X-Total-Count: 20`. A row was added, and the primary moved. The client got a clean 200 with 21 rows.

**Found by.** A check of the promises from outside, at d08790f1.

**Cause.** The gateway repeated the read, and compared only `Content-*`, validators and digests. Any other field could describe another body.

**Fix.** All of the app's fields but `Date` must be the same, so the client has the second response whole. With a strong `ETag` the bodies are the same by the app's word, so the client has the first
response whole, and cookies, request IDs and timings may differ. We did not exempt an unchanged version, since a read may shuffle its rows and sign the result. Trailers cannot be mixed: only gRPC's are relayed, and a call is never resumed.

**Cost.** A move now breaks off the downloads of an app that sends a request ID or a fresh cookie and no strong `ETag`.

**Test.** `TestAResumedDownloadHasTheHeadOfItsBody`.
