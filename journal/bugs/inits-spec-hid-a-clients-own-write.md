# The spec that `init` wrote hid a client's own write

**Found by** an independent test at 168e7f81. A client with no token listed its notes, added one, and listed them again. The note was missing for the list's `max-age`.

**Cause.** `init` wrote `consistency: session` for automatic readers, and kept it when it stopped turning those on. A session read with no token needs no version, so the gateway's cache served it.

**Fix.** `init` leaves reads linearizable. It also writes no route for GraphQL, since only the tenant knows whether the app's queries change nothing.

**Cost.** Such a spec gets no cached responses but on `static` routes, and each read confirms its primary. Every GraphQL request is a write until the tenant lists the route.

**Test.** `TestInitWritesASpecThatFindsItsImage`.
