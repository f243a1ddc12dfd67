# A seed or an image lost extended attributes

**How it showed.** A deploy succeeded, and a file's `user.*` attribute was gone. In a seed, two names of one file also
became two files, and `.wh.notes` was missing.

**Found by.** An independent test of backups at 60fc4d91.

**Cause.** A seed travelled as a layer of an image, with neither attributes nor links, and nodes dropped all attributes
of layers.

**Fix.** A seed that has any of those travels as one tar inside the layer, and is imported from that. A node of the
previous release refuses it. Nodes keep an image's `user.*` attributes, but for the overlay's own.

**Tests.** `TestASeedKeepsItsAttributesLinksAndNames`, `TestAnImageKeepsItsExtendedAttributes`.

**Cost.** Such a seed has a new digest. An image is refused if a node's disk cannot hold its attributes. One that a node
unpacked before its upgrade stays without them there.
