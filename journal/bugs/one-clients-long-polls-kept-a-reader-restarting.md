# One client's long polls kept a reader restarting

**How it showed.** A client sent long polls at ever new paths. Each held a place in the reader for 5 s and then had it restarted, so everybody's reads there waited and went to the primary.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** Gateways remembered the paths at which a reader had met a poll, and not who had sent it.

**Fix.** After eight, a gateway sends all of that client's reads to the primary for five minutes, where pollers queue apart. A reader counts too and then refuses the client, since a gateway does not hear of a poll whose client has hung up.

**What remains.** The first burst still fills the reader, and may come again after five minutes or from another address. A private address is never counted, since it is likely to be a load balancer's.
`TestABurstOfLongPollsLeavesAReaderRoomForOthers` is expected to fail. Counting strikes acts only after the harm.

**A second attempt** gave each client four places in a reader, and kept a reader that had met a poll at its version in place of ending it. That passed the test, and was dropped for two reasons.
Of 64 honest reads from one address, as from a load balancer, it sent 60 to the primary: until they time out, polls look like any slow read. And the reader was restarted all the same at the service's next write,
since its files cannot move under a read that may still be running. So the restart cannot be avoided where there are writes. It delays or refuses reads of the same service at one site, and answers none wrongly.

**Cost.** A client that fetches streams at many paths has its other reads answered by the primary for a while. So has a load balancer at a public address.

**Tests.** `TestAClientThatPollsAtEverNewPathsIsKeptFromReaders`, `TestAClientWhosePollsKeepEndingReadersIsSentToThePrimary`.

**Review.** An independent review found that the fix refused an honest client at a cut-off site. There its polls go to the reader for want of a primary, and after eight its `eventual` reads were refused too.
A reader now neither counts nor refuses a read that has no primary to go to: `TestACutOffSiteStillAnswersTheOtherReadsOfAClientThatPolls`. So polls can still restart the reader of a cut-off site.
A second review read that change, and found that it decides only who is refused, never what is shown.
