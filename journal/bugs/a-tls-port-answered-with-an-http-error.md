# A TLS port answered with an HTTP error while the catalog was sealed

**How it showed.** During a rebuild of the catalog, all 666 connections to `PORT.NAME.domain` got `400 Bad Request` and a clean end, which a sender takes for delivery. A restart of a catalog member or of the node had a brief window. A gateway outside `sites` also ended their TLS itself.

**Found by.** An independent test at 168e7f81.

**Cause.** That name is no claim, and its parent was tried only after the mirror had denied it. A mirror that is sealed, in a roll call or not loaded denies nothing.

**Fix.** The parent is tried then too. If the name can be neither placed nor denied, as while its service is being made, a client that has neither agreed to HTTP by ALPN nor begun with a request is reset. At first we reset every client without ALPN. An independent test showed that a load balancer's health check then failed at every gateway, if it used a name that was no service's.

**Cost.** Under such a name, an HTTPS client without ALPN is reset unless its first record has a whole request line, and comes within two seconds.

**Test.** `TestATLSPortIsFoundThoughTheMirrorCanDenyNoName`, `TestUnderANameThatCannotBePlacedOnlyHTTPIsAnswered`.
