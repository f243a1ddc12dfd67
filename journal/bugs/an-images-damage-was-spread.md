# An image's damage was spread

**Found by** an independent test at 168e7f81. One bit flipped in a file of a backup's unpacked image, and `verify` passed. After a move, an append copied the file into the layer, and so to every copy. New instances were born with it too.

**Cause.** A node read an image once in each process. Neither the scrub nor `verify` read it, and a copy took its bytes unchecked.

**Fix.** Each copy from an image is checked against [sums of its blocks](../sums-of-an-image.md), and the scrub and `verify` read images. Any damage has the image unpacked again, which restarts its apps.

**What is left.** An app can still read the damage until then: `TestAnAppNeverReadsADamagedFileOfItsImage`.

**Cost.** A copy-up reads its file once more, and `verify` reads the image at each copy. The scrub reads up to 16 MiB a second, and rests for ten minutes between passes. None of this was measured.

**Tests.** `TestDamageToAnImageIsRepairedAndEntersNoLayer`, `TestNoVolumeBeginsWithADamagedFileOfItsImage`, `TestOnlyACopyThatPassesItsCheckEntersTheLayer`.
