# A malformed stamp was decoded

**How it showed.** A request between nodes with a short name in the field for a long one got another stamp when it was encoded again. No node writes such a request.

**Found by.** `make fuzz`.

**Cause.** The decoder did not check the name's range.

**Fix.** It finds that request malformed, at no cost.

**Test.** A seed of `FuzzDecodeRequest`.
