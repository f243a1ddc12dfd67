# `salvage` left writes out in silence if a log was damaged

**How it showed.** One bit at a time was flipped in the log of a copy that had been set aside. For 5 bits of 883, `salvage` gave no warning, and left out one or all of six acknowledged writes (P12).

**Found by.** A tester of the operator's tools.

**Cause.** Patches have checksums, but the file's description of itself and its entries' heads had none. Damage there only ended the log early.

**Fix.** A checksum of the whole file ends it. If that is wrong or missing, `salvage` still uses what it can read, and says that writes may be missing.

**Cost.** The file is 20 bytes longer, which earlier versions ignore. `salvage` reads it once more, and warns of every log that an earlier version saved.

**Test.** `TestNoDamageToALogThatWasSetAsideGoesUnsaid`.
