# Joining, renewing and revoking

**The problem.** Credentials were directories that an operator copied by hand, good for ten years. A stolen one could not be
shut out, and it opened every part of etcd, its consensus port included.

These choices were argued, not measured.

## Choices

**The authority signs invitations and revocations, on the operator's machine.** The first idea was a token's hash in the
catalog, written through the admin API. But every node can write every key there, and sees the admin token whenever it is
used. A thief could have invited spare identities before being revoked, or revoked everybody else. A signed statement needs no
trust in whoever carries it, so nodes can also pass a revocation to each other with the catalog down.

**Revoke a name, for ever, and not a serial number.** A thief can renew, so a list of serials is always behind. The price is
that a name cannot be used again. A machine that only lost its disk is invited again, and is not revoked.

**Signers are nodes, not catalog members.** Renewal then works with the catalog down and with an outside etcd, and travels
over the mesh. They hold the authority's own key. An intermediate for each signer was considered and left: to withdraw one
would also cut off every node that it had certified, and without that it protects nothing.

**Renewal keeps the key.** etcd reads `cert.pem` and `key.pem` at each handshake, and shares them with the node. With one file
changing, a rename is atomic for both, and both may renew at once. Renewal thus bounds the life of a forgotten machine, not of a
stolen one.

**A year's life, renewed monthly.** Ninety days was the first thought. The soak steps clocks by 200 days, and a node that far
ahead would refuse every peer.

**A guard inside etcd's process.** etcd's own list of revocations goes by serial number, and is read only at a handshake.
Interceptors refuse each call by name and end open watches; they also keep ordinary nodes away from membership, compaction and
authentication. The guard keeps its own file, because a thief can delete keys. The consensus port has no such hook, only a fixed
list of names, so when a member is revoked the others restart etcd within their process.

## Wrong guesses

- A revoked node was simply dropped from the list of nodes. Its groups then kept its full copy as a member, waiting for it to
  return: `TestARevokedPrimaryIsShutOutWithTheCatalogDown` gave up after two minutes. A revoked member now counts as draining.
- Revoking a catalog member left two, with no way back to three. `--enter-through` was added for that.

## Not done

The authority and the key for secrets cannot be changed in a running cluster. Nodes are not confined to their own records in
the catalog.
