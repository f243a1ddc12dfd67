# A static file passed the app's check of addresses

**How it showed.** An app gave the files of a `static` route only to one address. After one read from there, any client got them from the cache.

**Found by.** An independent review of the gateway's fixes.

**Cause.** The cache was filled from a request without credentials, but that still had its client's `X-Forwarded-For` and `X-Real-Ip`.

**Fix.** Such a response is kept for its own address. Only the gateway's own read is shared, which has no `Referer` and an address that no client has.

**Cost.** Each gateway reads a file three times before all share it: for two clients and for itself.

**Test.** `TestAStaticFileForOneAddressGoesToNoOther`.
