# A space before a colon hid a field of the app's answer

**How it showed.** An app wrote `Content-Length : 9`, and closed after three bytes. Its client got 200 with those three as the whole body, and so did a retry.
With `Transfer-Encoding : chunked` the chunks' sizes became part of the body. Any other such field was dropped, so a compressed body came without its `Content-Encoding`.

**Found by.** A tester of clients and connectors, and repeated on real processes by a review of other fixes.

**Cause.** `net/http` takes the space for part of the field's name. So it found no framing, and later would not send a field with such a name.

**Fix.** The spaces are removed, as RFC 9112 (section 5.1) asks of a proxy, and the answer is then framed by its fields. Lengths that disagree are refused, as they are without the space.
A tab before the colon was already refused.

**Cost.** Such an answer's connection is not used again, even with `keep_alive`. An app whose spaced length is wrong is now held to it. Answers that were saved before the upgrade are replayed as they were.

**Test.** `TestASpaceBeforeAColonHidesNoField`.
