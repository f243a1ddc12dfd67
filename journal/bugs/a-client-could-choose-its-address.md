# A client could choose its address, or pass by the routes

**How it showed.** By reading. `Client-IP`, `True-Client-IP` and their like reached the app, and many apps take them for the client's address. A named proxy that merely passed on `X-Original-URL` was believed,
so an app that routes by it could run a write under a read's route.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** The list of proxies' fields was short, and whatever was on it was believed of a named proxy.

**Fix.** Seventeen more names for the address are removed. From a named proxy they are kept, with the address that the gateway has worked out itself. `X-Original-URL` and `X-Rewrite-URL` are always removed.

**Cost.** A service that a proxy asks for authorisation no longer gets `X-Original-URL`, and must use `X-Forwarded-Uri`. A CDN in front of the load balancer must be named too, or its own address is given.

**Test.** `TestNoClientChoosesItsAddressOrPathByAFieldThatAProxyPassesOn`.

**Review.** An independent review took out each of the three rules, and saw the test fail.
