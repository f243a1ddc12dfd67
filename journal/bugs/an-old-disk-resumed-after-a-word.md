# An old disk resumed by a proof that was off during an operator's word

**How it showed.** A voter stopped cleanly, and ran again on a word while its proof's holders were off. Before any restart had been committed, it was restored to that stop. The holders returned and vouched for it, which breaks I8.

**Found by.** The simulation at 6258d9af, in seed 7001000342 of `TestNoOldOrCopiedDiskResumesAmidCrashes/service`. That seed takes another course today.

**Cause.** Only a committed restart kept such holders from being believed. Until then no disk recorded the word. In that seed no leader had been elected. But a script showed the same after an election, so the disk had forgotten a vote, and could have given a term a second leader.

**A first fix, which was not enough.** The member gave up its claim if a voter's log had a term that neither it nor a holder knew, and waited up to 2 s for such reports.
That missed a report which came later, and a vote that had elected nobody yet. The checker was given an excuse for the second case, which was a mistake: that vote can still be on its way.

**Fix.** Record the word. A member goes on by a word only after every voter that is not off has answered its hello, and each now stores the hello's term before it answers. That is at least f disks besides its own.
A member whose holders have no IDs already waits for an inquiry, which all its voters' nodes must answer, whether or not their members run. Their answers now carry that term.
If the claim knows of no restart in a later term, it may be older than the word, and the member gives it up and compares logs.

Words are stored only from version 4, so a claim says whether it was made then. An earlier one is never proved by holders without IDs.
The first fix, its wait and the checker's excuse are gone.

**Cost.** Three tagged fields, and one in the inquiry's answer. A group whose members all stopped cleanly before `upgrade finish` compares logs, for which each voter's member must run, and not only its node.

**Tests.** `TestAProofThatWasOffDuringAnElectionOnAWordLetsNoOldDiskIn`, `TestAnElectionOnAWordLetsNoOldDiskInThoughItsLeaderReportsLate` and `TestAWordLetsNoOldDiskInThoughNobodyWasElected`, each before, across and after the upgrade. `TestWhatAnInquiryFinds` covers the answer.
