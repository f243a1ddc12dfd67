# A copy kept answering from a history that its voters had lost

**How it showed.** In an independent review. All voters went back to snapshots, which with f = 0 is one disk, and a copy without a vote did not. The members had not changed since the snapshots.
That copy counted as caught up, and so could answer from writes that the service no longer had. Once the leader's log was as long, the two exchanged an append and its refusal without end.
If the copy's node had restarted, the copy was replaced instead, and the last trace of those writes with it. A voter did the same if the others had gone on without its committed entry, after a restore of memory.

**Found by.** An independent reviewer.

**Cause.** Only configurations were compared. This copy's was the very one that the voters had restarted from.

**Fix.** A member also compares each committed position that it is sent with its own commit and its copy's mark. Terms never fall along a log, so two that break that order are of two histories.
A voter then stops the group, as at any fork. A member without a vote sets its copy aside and is rebuilt, and the service goes on, as it should after a restore whose snapshots are not quite of one moment.
It does so too if a later configuration stands where it has committed something else. None of this can happen unless more than f disks have gone back.

A copy that returned only after the log had been compacted past it, or after it had been removed, still looked like one that was merely behind. It was replaced or dropped, and with it the only copy of acknowledged writes.
So a configuration now says where the entries of its last 32 restarts stand (`RestartsAt`). The entry before each is of the same term, which gives a committed position that outlives the log.
Before a member adopts a configuration, it compares those that it has missed with its commit and its mark. One without a vote also gives way if it has committed something else where such a restart stands, which shows a restart in its own term.
The positions are beside the lineage, and not in it. So the catalog's records are as they were, and no comparison of two lineages depends on which version passed them on.

Two simpler fixes had failed:

- *Set aside any copy that must be fetched anew, if its mark's term is below the latest restart's.* The test passed. But a sound copy that had only been down during the same restart was set aside too.
  So ordinary power cuts, and with f = 0 any crash, would leave copies that take room and hold up a node's removal until an operator drops them.
- *Compare the position of each configuration that arrives with the copy's mark.* The test still failed. By reading, a log is compacted only up to the floor in the configuration, so the configuration has always moved past the mark too.

Three cases were fixed later. In each, a copy without a vote is set aside unless something *shows* that it was kept.

- *Leaders fell before they had committed the restart,* and each left an empty entry. A copy whose lost writes all stood where those do was not seen to differ. A restart's place now counts the entries just before it that each begin a term.
  A copy that ends among them must show from its own log that its entries there begin terms too, and so are empty.
- *The copy had had the restart's term, and had lost its log.* Its mark is then the same as that of one which has been through the restart, so both are set aside.
- *The voters restarted during the upgrade from 5eba9b2,* when no restart may be listed. The term shows that there was one, but not where. So a copy that is about to be given up, because the log has passed it or it has been removed or made a witness,
  is set aside if its log has no entry of the present era. A restart by 5eba9b2 begins no era, so until the upgrade has finished any later term counts. This is the first of the fixes that failed, but only where nothing better can be known, and never for a voter, whose log the group may need.

**What is left.** The writes are still missing from the service, [as after any such restore](../../docs/guarantees.md#limits). And a restart by 5eba9b2 looks like an election.
So a copy is still replaced if it has had that term in the lost history, or returns after the upgrade has finished: `TestACopyThatHasHadTheTermOfAnEarlierVersionsRestartIsSetAside`, an expected failure.

- *Set aside every copy without a vote that is given up in mid-upgrade, whatever its term.* That test then passed, and so did 200 simulated seeds. It was not kept, because nothing bounds it. By reading, a sound copy behind a slow link would leave a whole volume each time that the log passed it,
  until its node's disk was full for all its services. Nor does it close the case: if the log has not been compacted, the two logs have the same terms and pass for one.
- After the upgrade such a copy is the same as one that has missed a failover, so every one of those would have to be set aside, for ever.

**Cost.** One look at the log's index for each append. A configuration grows by a few bytes for each of its last 32 restarts. That form is written only with a listed restart, so 5eba9b2 never sees it. Every form without `RestartsAt` is still read, and unreleased builds from before it refuse the new one.
One form is not read: unreleased builds from 1a20eece until just before 2cf468b7 wrote `RestartsAt` without the count of elections. A member that finds it takes its log for empty, so a cluster of those builds cannot be upgraded once a group has restarted.
A tester who attacked the fix found that, on real processes.
A sound copy without a vote is set aside, for an operator to remove, in two cases. One is that it has missed a restart or an election in mid-upgrade and has to be given up, which leaves at most one copy for each of those.
The other is that it has lost its log, and ends in the term of a restart, or at an election just before one. That leaves one copy for each lost log. Until it is removed, its node may lack the room for a new one.

**Tests.** `TestACopyThatIsAheadOfAllVotersNeitherAnswersNorIsErased`, `TestAVoterWhoseCommittedEntryIsReplacedStopsTheGroup`, `TestACopyThatIsAheadOfItsRestoredVoterIsSetAsideAndRebuilt`.
`TestACopyThatIsAheadOfItsRestoredVoterIsSetAsideThoughTheLogHasPassedIt`, `TestOnlyACopyThatARestartHasNotKeptIsSetAside`, `TestACopyThatHasOnlyMissedARestartIsNotSetAside`, `TestAConfigurationThatDoesNotSayWhereItsRestartsStandIsStillRead`.
`TestACopyThatIsJustAheadOfAFailedRestartIsSetAside`, `TestACopyThatHasOnlyAnElectionBeforeARestartIsNotSetAside`, `TestACopyThatHasLostItsLogAndHadTheRestartsTermIsSetAside`, `TestACopyThatLosesItsLogInALaterTermThanARestartIsNotSetAside`, `TestACopyWithoutAVoteReturnsThoughItsLogHasABadSector`, `TestACopyThatARestartDuringAnUpgradeHasNotKeptIsSetAside`, `TestACopyThatAnEarlierVersionsRestartHasNotKeptIsSetAside`, `TestACopyThatCanCatchUpAfterARestartDuringAnUpgradeIsNotSetAside`.

**Review.** An independent review read every position that a message of this program, 5eba9b2 or ee1446f calls committed, and every source of a copy's mark, for a false fork. It found none.
The two that may be uncommitted are a handover's offer, which is not compared, and the tail that `recover` applies, by which time the catalog has ended the old incarnation.
Another attacked `RestartsAt` with copies that had crashed, been removed, lost their logs or missed several restarts. Each that was ahead was set aside, and no other.
