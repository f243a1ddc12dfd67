# An upload for which there was no room got a reset, and not its 503

**How it showed.** A gateway's disk was short. A client that reads only after it has sent its whole body had its connection reset, and so could not tell that its write had been refused.

**Found by.** An independent test of the core, as a lead. It was reproduced in virtual time.

**Cause.** The gateway sent the 503 at once, and closed the connection half a second later.

**Fix.** It still sends the 503 at once. It then reads and drops the body until that ends or pauses for half a second, for up to 30 s and the service's limit on bodies.

**Cost.** Such a refusal always closes its HTTP/1 connection, and may keep it for those 30 s. An upload that takes longer is still reset, as is one that is refused for its head alone.

**Tests.** `TestAClientThatSendsAllOfItsUploadFirstLearnsThatThereIsNoRoom`, `TestAClientThatGivesUpItsUploadGetsAllOfItsRefusal`.
