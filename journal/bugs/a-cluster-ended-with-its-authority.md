# A cluster ended with its authority's certificate

**How it showed.** With an authority whose certificate had run out, no node reached the catalog or a peer, no machine could join, and no command worked. Nothing warned of the day, and only a new cluster mended it.

**Found by.** Not recorded.

**Cause.** Go checks a root's dates too, and the authority cannot be changed.

**Fix.** Nodes, commands and the catalog's members trust the authority beyond its date. It is trusted for being on the disk, so the date guarded nothing. The certificates that it issues expire as before.

**Cost.** A catalog's member writes `roots.pem` into its directory, since etcd takes only a file. Prometheus and curl still heed the date in `ca.pem`, thirty years after the cluster was made.

**Tests.** `TestAClusterOutlivesItsAuthoritysCertificate`.

**Review.** An independent review read how the roots are made and used, and upgraded a catalog from 5eba9b2. It found nothing.
