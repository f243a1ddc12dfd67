# A primary that returned to a node told its app that the disk was full

**How it showed.** A service grew by 160 MiB at its second primary. That node's disk was then filled, and the first took over with 1.4 GiB free.
For five seconds an app that only saved one file again in place got `ENOSPC`, 54 times, and that file was empty meanwhile. That breaks P52.

**Found by.** An independent test of the core at 73141ac5.

**Cause.** A member remembers the size of the state at which its own disk and its replicas' last had room, in order to stop an app that goes on filling them. Those sizes outlasted its term, so it took all that had grown at another primary for such growth.

**Fix.** `Budget.BeginTerm` counts from the state's size at the start of each term. The same steps on real processes then gave no `ENOSPC`.

**Cost.** A job that is filling a replica's disk may add 96 MiB more after each change of primary, as it already could at a node that had never led.

**Test.** `TestAPrimaryThatReturnsIsNotBlamedForWhatGrewElsewhere`.
