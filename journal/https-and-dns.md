# HTTPS and DNS

**The problem.** A name leads to any of many sites, so an authority's challenge can arrive anywhere, and every site needs the
certificate. But no request may wait for the catalog. These choices were argued, not measured.

## Certificates

**Every node keeps every certificate, in its mirror of the catalog.** certmagic expects a shared store that it reads on
demand. With etcd as that store, a node that restarted during an outage, or had never seen a host, would fail the handshake.
So the store is the mirror, and etcd is asked only for reads that race with another node's write: challenges, and those under
a lock. The cost is an estimated 5 KB for each host at each node.

**Ordered at the first handshake, not at the deploy.** A tenant's `hosts` often do not point here yet, and most services are
idle. Ordering at once would spend the authority's limits on both. The first visitor waits instead.

**The key is kept across renewals, and there is no OCSP stapling.** certmagic stores a key and its certificate in separate
writes, so an outage between them would leave a pair that does not match. Stapling would put the authority and the catalog on
the path of a handshake.

`TestCertificatesAreOrderedOnceAndServedEverywhere` sends Pebble's challenges to a site that did not order, with one host for
each kind of challenge. No public authority has been tried.

## DNS

**Health is asked over HTTP, as a load balancer would.** The mesh knows sooner that a node is dead. But it cannot tell that one is
stopping, or is cut off from the others, and its heartbeats rest in a large fleet. The cost is one request a second from each name
server to each node, and a lost site goes unnoticed for up to about four seconds.

**No healthy site is SERVFAIL**, not every address. A name server that sees nothing healthy, not even itself, is most likely the
one that is cut off, and the resolver has others to ask.

**With no table, the name server's own site.** Resolvers prefer the name server that answers soonest, which is a measurement of
nearness that costs nothing. A GeoIP database cannot be shipped, for its licence and its size.

**An answer's scope is all of the subnet that was sent.** A shorter one would cache better, but is wrong wherever a longer prefix
in the table lies inside it.

The GeoIP test reads a database of one record, built by hand. No vendor's file has been tried.

## A wildcard

The guide advised a wildcard for many services, but none could be had: an authority wants a TXT record at `_acme-challenge`, and the nodes, to which the domain is delegated, denied that name.
A flag for static records would have let an operator point a CNAME at another DNS service, but left them to renew the files and copy them to every node.
The nodes already have the account, the lock and the name server, so they order it themselves. The record goes through the catalog, and a name server reads it afresh for each such query, eight at a time at most.

## The address that apps see

Requests came from 192.0.0.3, which no app takes for a trusted one. But images such as Nextcloud's believe `X-Forwarded-For` only from private addresses, so all their clients shared one limit on failed logins.
For a while the default was a private address, as behind nginx in Docker. That brought that setup's risk too: an app that trusts its LAN and ignores the header [trusted everybody](bugs/strangers-had-a-private-address.md).
So a private address now takes `proxy_address: private`.
