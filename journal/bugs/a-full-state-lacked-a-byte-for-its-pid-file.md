# A full state lacked one byte to make its pid file again

**How it showed.** `TestAFullStateLetsAnAppStartAndGrowsNoFurther` failed on a busy machine, and in 12 of 72 runs on two crowded cores. The app removed its pid file, made it again, and got `ENOSPC` for writing to it.

**Found by.** A full run of the tests.

**Cause.** A state that has gone a little past all its spare room can use only what it frees. Making a file asked for one byte, to see whether there was any room, and that byte stayed counted as a cached write until the next flush, though the view had counted the whole file.

**Fix.** Making a file asks whether there is room, and takes none.

**Test.** `TestAStateThatIsPastAllSpareRoomCanMakeItsPidFileAgain`.
