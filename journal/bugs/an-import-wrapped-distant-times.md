# An import wrapped distant times

**How it showed.** A file dated 2300 was imported as of 1715, and one of 1601 as of 2185. The documents also named only the upper limit on times.

**Found by.** Reading, after a tester had noticed the lower limit.

**Cause.** A volume counts nanoseconds in 64 bits. The mount clamped times to that, but the archive overflowed.

**Fix.** It clamps them too.

**Cost.** None.

**Tests.** `TestATimeThatAVolumeCannotHoldIsClampedAndDoesNotWrap`.

**Review.** Files dated 2300, 1970 and 1966 went through an import, an export, a backup and a restore on real processes. The first was clamped once, and the others kept their nanoseconds.

**Review.** The first fix clamped up to two seconds early, so a backup changed the very first and last times that a volume can hold. `TestEveryStateComesBackFromABackupAndFromAnExport` showed that. It now clamps exactly.
