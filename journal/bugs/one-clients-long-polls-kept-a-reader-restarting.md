# One client's long polls kept a reader restarting

**How it showed.** A client sent long polls at ever new paths. Each held a place in the reader for 5 s and then had it restarted, so everybody's reads there waited and went to the primary.

**Cause.** Gateways remembered the paths at which a reader had met a poll, and not who had sent it.

**Fix.** After eight, a gateway sends all of that client's reads to the primary for five minutes, where pollers queue apart. A reader counts too and then refuses the client, since a gateway does not hear of a poll whose client has hung up.

**What remains.** The first burst still fills the reader, and may come again after five minutes or from another address. A private address is never counted, since it is likely to be a load balancer's.

**Cost.** A client that fetches streams at many paths has its other reads answered by the primary for a while. So has a load balancer at a public address.

**Tests.** `TestAClientThatPollsAtEverNewPathsIsKeptFromReaders`, `TestAClientWhosePollsKeepEndingReadersIsSentToThePrimary`.
