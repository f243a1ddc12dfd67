# Strangers had a private address

**How it showed.** A public client got a page that the app keeps for its LAN.

**Found by.** A review of the defaults and known issues, and then an independent test at 60fc4d91, on real processes.

**Cause.** `proxy_address` was `private` by default.

**Fix.** It is `reserved`, from a service's next deploy.

**Tests.** `TestStrangersHaveAPrivateAddressOnlyIfTheSpecSaysSo`.

**Cost.** An image that trusts only private proxies takes all clients for one, until its spec says `private`.
