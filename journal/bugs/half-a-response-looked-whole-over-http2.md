# Over HTTP/2, a browser took part of a response for all of it

**How it showed.** The primary's node was killed while a buffered response of 52 MB crossed to another site's gateway. Chromium reported 200, with 11 MB and no error. curl noticed.

**Found by.** A review of bodies that flow, with a browser on real nodes.

**Cause.** The gateway had begun to relay such a body while it was still arriving. If the rest never came, the handler returned, and relied on the stated length.
Over HTTP/1.1 that closes the connection. Over HTTP/2 it ends the stream cleanly, and Chromium does not compare the lengths.

**Fix.** The gateway resets the stream, as it already did for a response that is a stream.

**Test.** `TestABodyThatFailsResetsItsHTTP2Stream`.
