# A true `node vouch` failed if a voter was lost as another returned (open)

**How it showed.** c lost power, and a and b went on. c came back, and b went off within a second, or while c caught up. `node vouch a c --off b` exited 1, though a had run throughout. With b off three seconds earlier, it worked.

**Found by.** An independent test at 168e7f81.

**Cause.** `planAdmission` gives c a new ID and takes its vote, which leaves the voters a and b. Even uncommitted, that configuration may be in force, so `silentVoters` finds no quorum in it.

**Fix.** None yet, and none was tried. To try: let a word count a `Returning` member, since all that a and b committed is on a. At the least the command should say why it cannot help.

**Cost.** The service is down until b returns, or an operator runs `recover`.

**Test.** `TestAWordCountsAVoterThatReturnedAsAnotherWasLost`, an expected failure.
