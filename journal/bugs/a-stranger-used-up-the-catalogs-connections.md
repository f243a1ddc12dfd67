# A stranger used up the catalog's connections

**How it showed.** By reading, some 6,500 silent connections a second left a member no descriptors. etcd's port for peers then stops accepting for good.

**Found by.** A review of the bounds on input, by reading. It was a known limit at 60fc4d91.

**Cause.** etcd gives each handshake ten seconds, however many there are, and its listener for peers ends at its first error.

**Fix.** The member holds both ports itself, and passes connections on to etcd over the loopback. At an eighth of its descriptors, a new one closes one from the address with the most.
etcd takes no listener from its caller.

**Cost.** Each connection takes three descriptors, and its bytes cross the loopback once more. A process on the same machine can still reach etcd's own ports.

**Tests.** `TestAStrangersSilentConnectionsDoNotUseUpACatalogsDescriptors`.
