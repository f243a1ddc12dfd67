# Behind a TCP load balancer, one client's crowd shed the others

**How it showed.** One address filled a port with connections through the PROXY protocol, and another client lost its only one.

**Found by.** A review of the port.

**Cause.** A connection got its place before its header was read, and each of a load balancer's counted as a client of its own.
For the same reason it was never closed for abusing HTTP/2, since it might have carried other clients' requests.

**Fix.** Once the header names a client, the connection counts as if it came from there.

**Test.** `TestACrowdFromOneAddressBehindALoadBalancerShedsOnlyItself`.
