# A client on a slow link lost its downloads

**How it showed.** At 400 kbit/s, 28 of a page's 60 pictures broke off. So did a download at 800 bytes a second.

**Found by.** An independent test of HTTP at 60fc4d91.

**Cause.** Each write of 32 KiB had 30 s, though it might be waiting behind other streams or for the kernel's buffer.

**Fix.** That time begins again whenever the socket has had bytes acknowledged and has more to deliver.

**Cost.** A timer for each response of over 4 KiB. A client that trickles keeps its response for longer, until the gateway needs the room.

**Tests.** `TestAClientKeepsItsDownloadWhileItsLinkMoves`.
