# A pattern with a host hid a write

**How it showed.** Beside `reads: [GET shop.example/]`, the spec's `writes: [GET /add]` was ignored at that host, so a request ran each time that it was retried with its key.
A write's own pattern was ignored if its host had a port or a final dot, or was the service's name with the domain where the request had none.

**Found by.** A tester of clients and connectors, on real processes.

**Cause.** Patterns had the precedence of Go's `ServeMux`, in which any host beats any path, and hosts were compared as they were spelled.

**Fix.** A pattern with a host wins outright only if it is the narrower in method and path too. Otherwise the request gets the stricter of the two routes. A pattern for another spelling of the host can make a route stricter, and never weaker.

**Cost.** Some reads of such specs become writes. `TestRouterAgreesWithServeMux` now allows that difference.

**Tests.** `TestAHostInAPatternHidesNoWrite`.
