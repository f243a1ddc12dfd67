# A static file passes the app's check of addresses (open)

**How it showed.** An app gave the files of a `static` route only to one address. After one read from there, any client got them from the cache.

**Found by.** An independent review of the gateway's fixes.

**Cause.** The cache is filled from a request without credentials, but that still has its client's `X-Forwarded-For` and `X-Real-Ip`.

**To try.** Fill only from the gateway's own read, under an address that no app trusts. Every miss would then cost two reads.

**Test.** `TestAStaticFileForOneAddressGoesToNoOther`.
