# `init --compose` made a bound volume read-only

**How it showed.** An app had a writable volume with `o: bind`, whose directory held only `monday.sql`. After `init` and a deploy, its next dump failed with "Read-only file system". 6258d9af made that volume `state`.

**Found by.** An independent test of the fixes at 231ef9bc.

**Cause.** Such a volume [had become its directory](init-splits-a-bound-volume-from-its-directory.md), and a directory with only `.sql` or `.conf` files is taken for settings.

**Fix.** A writable volume is `state`, whatever it holds.

**Test.** `TestABoundVolumeWithOnlyDumpsStaysWritable`.
