# A seed or an image loses extended attributes

**How it showed.** After a deploy, files had no `user.*` attributes. A seed's hard link had become a second file, and its `.wh.notes` was gone.

**Found by.** An independent test of imports at 60fc4d91.

**Cause.** A seed travels as a layer, which is written without attributes or links. Unpacking drops a layer's attributes, and takes `.wh.` for a deletion.

**Still open.** To try: carry a seed as an import is carried, and keep an image's `user.*` attributes other than the overlay's.

**Tests.** `TestAnImageKeepsItsExtendedAttributes`, which is expected to fail. None covers a seed.
