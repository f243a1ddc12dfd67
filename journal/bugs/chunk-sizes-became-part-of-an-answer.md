# Chunk sizes became part of an answer that said HTTP/1.0

**How it showed.** Python's `http.server` says HTTP/1.0 by default, even if its handler sends chunks. curl read `hello` from such an app. Through a gateway it got the chunks' sizes too,
which were saved and replayed, and an answer that was cut short looked whole.

**Found by.** A tester of clients and connectors.

**Cause.** `net/http` drops `Transfer-Encoding` from such an answer unseen, so it was taken for one without framing.

**Fix.** The head of an HTTP/1.0 answer is read a second time, for that field. Chunks are decoded, and any other coding but `identity` is refused.

**Cost.** An app that says HTTP/1.0 and `chunked`, and then sends no chunks, now gets 503 `app-failed` or 409 `no-answer`. A hand-written proxy that copies that field might. curl fails on it too, and to accept it would be a guess.
Answers that were saved before the upgrade are replayed as they were.

**Test.** `TestChunksAreDecodedThoughTheStatusLineSaysHTTP10`.
