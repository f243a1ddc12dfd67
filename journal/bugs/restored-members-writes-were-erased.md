# The writes of former members that were restored with their memory were erased

**Found by.** The work on [the fault model's assumptions](../assumptions.md). Two former members came back with their memory, acknowledged writes, heard of the group, and erased their copies.

**Cause.** Only a restart marked a second history, and these had not restarted. So they passed for the group's past.

**Fix.** A copy is removed, made a witness or replaced only after its member has adopted a later configuration, so the check is there (`group/superseded.go`). The copy and the log are quarantined on either of two proofs:

- A configuration now lists where its log's last 32 terms begin. The member has committed an entry of another term, or data where the group has a configuration.
- Most of the member's voters have left the group, and yet they still confirm its leader. That catches a leader that has gone on in its old term.

**Cost.** About 150 bytes in a configuration, from cluster version 4. A voter that was paused while its group moved away stands still for 3 s before it leaves.

**Left.** A restored leader and its quorum go on in their old term, stay short of every configuration that the group still dates, and restart before they hear of it. Their disks then look like any old ones.
Only the entries' content differs, and the group has compacted those. We built the other rule, which quarantines a removed member's copy whenever its last commit cannot be proved. The test then passed.
But it also quarantined the copies of members that had only been down while they were replaced, in three cases of `TestOnlyACopyThatARestartHasNotKeptIsSetAside` and in the script `former_lone_member`. Each such repair would need an operator, so it was not kept.
To try: have the configuration keep how far each departed member had acknowledged, and quarantine one whose log is shorter.

**Tests.** `TestFormerMembersWhoseMemoryIsRestoredUnannouncedKeepTheirWrites`, `TestAVoterThatWasOnlyPausedWhileItsGroupMovedAwayIsRemoved`. No real machine was restored.
Expected to fail: `TestFormerMembersThatGoOnInTheirOldTermAndThenRestartKeepTheirWrites`.

**Later.** That idea [was built](../restored-memory.md), and the test passes.
