# `init --compose` took a `.gitkeep` for data

**How it showed.** `./pg:/var/lib/postgresql` was refused if it held only that file. 60fc4d91 converted it.

**Found by.** An independent test of Compose files at 6258d9af.

**Cause.** The directory became a seed, and the image's own volume may not lie inside one.

**Fix.** A directory with only Git's placeholders is no seed. One with subdirectories still is, since an app may need them.

**Test.** `TestAMountIsJudgedByWhoCanWriteItsSource`.
