# One IPv6 network counted as 65,536 clients

**How it showed.** By reading. Anybody can get a /48, and each /64 in it had a fair share of its own.

**Found by.** A reviewer of 5eba9b2, by reading, before the fixes began.

**Cause.** A client was a /64.

**Fix.** It is a /48. In a private network, which is a single /48, it is still a /64.

**Cost.** Subscribers whose provider puts them in one /48 share a client's shares, as those behind one IPv4 address do.

**Test.** `TestWhichAddressesAreOneClient`.

**Review.** An independent review read where a client's name is used. It decides shares and is no part of a request's ID, so nodes that disagree about it during an upgrade repeat no write.
