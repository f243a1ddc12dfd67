# Going on after a crash

## The problem

[A member that restarts does not trust its disk](rejoin.md). It needs a quorum of the *others*, or all the voters. A black-box
comparison with etcd under load showed what that costs. With one of three sites down, one `kill -9` stopped a service until
that site returned, where etcd went on in 1.4 s. Six such cases needed an operator, whose only tool was `recover`: one command
for each service, which starts a new incarnation. A restart of all nodes also cost 9.5 to 11.9 s beside a catalog that had never stopped.

The rule had to stay, since a disk that comes back old must not lose a write. So a node needed ways to *show* that its disk is not old.

## Options

| Option | Verdict |
|---|---|
| Trust every sound log, as Raft does | One disk that is restored unnoticed loses a write. |
| A flag such as `--trust-disk` | The same, with a switch. Nobody can say in advance that a silent voter is off. |
| A note in memory, and "a log that reaches the note may vote" | Lost writes in the simulation in five different ways. |
| That note, with the rules below: the **memo** | Built, for processes that die on a machine that runs on. |
| An operator's **word**, once for the fleet | Built, for power cuts. Nothing else can tell a sound disk from an old one then. |

## The rules, and what breaks without each

Random seeds seldom find these holes. Each rule has a script in `test/sim/crashes_test.go`, `clean_stop_test.go` or `copies_test.go`, and we took out each rule in turn to see its script fail.

| Rule | Without it |
|---|---|
| The memo counts only if the log ends with the frame that it names, or the next | An old disk under a live machine leads without a committed entry. |
| It names an ID only if a run held it | An old disk need only start and be killed. |
| And only once that run's disk has reached its minimum log | An old disk recovers, is killed, and resumes without the minimum. |
| A damaged log has no memo | Rot before the last frame goes unheeded. |
| f other voters must recognise the run | A copy of the disk runs elsewhere, and then the original machine resumes. |
| A voter that has forgotten says no, and does not note a run that it refuses | The same, after a reboot of that voter, or at the second hello. |
| A voter forgets a run when its ID is retired, and all runs when its own vote changes | The original takes back an ID that its copy has retired. |
| Those f must be voters in each pending configuration too | A voter that is being removed, and so never heard the copy, [lets the original in](bugs/a-leaving-voter-let-an-original-in.md). |
| After a clean stop, f holders of its proof must recognise the run | The copy resumes by the proof, and the original by the memo, in either order. |
| A run that may recover tells the voters which runs have answered it | A copy answers, and its original [later recognises an old disk](bugs/an-original-did-not-know-what-its-copy-had-answered.md). |
| A run that resumes drops its unused proofs | The same, with a proof that the copy has used. |
| It also forgets the runs that left those proofs | The member's own original still has that run's memo, and resumes by it. A review found this by reading, and a script then showed it. |
| If those voters have no IDs, it takes an inquiry | Killed nodes revive a service that has been recovered or deleted. |
| A word is refused for a log below its minimum, which is now on the disk | A true word lets in a disk that was restored before the power cut. |
| Every voter reports, or is named as off | One that is cut off keeps an unused proof, with which an old disk resumes later. |
| The voters that report forget their proofs and runs of those that are off | An off voter returns with its ID, and with that unused proof. |
| A member that recovers, or is vouched for, forgets its own | The same, by way of a recovery. |
| The voters that report owe a restart, and a member that has missed one heeds no voter without an ID | The off voter speaks for an old disk, or an idle original, before it has rejoined. |

## Wrong guesses

- **"A restart drops all proofs."** The design closed the unused proof that way. But only a vouched member owed the restart, so a primary
  that had never stopped would lead without one. And restarts follow ordinary handovers too, so planned reboots would have lost proofs
  that they need. The last three rules replace it. Their first version lacked the middle one, and a script made an old disk resume.
- **"Leaving a proof ends the memo."** That was safe, but it made a clean stop [worse than a kill](bugs/a-clean-stop-was-worse-than-a-kill.md).
- **Runs in the nodes' heartbeats.** A run belongs to one group, and heartbeats are between nodes. Voters now introduce themselves to each
  other once, after a new ID, a change of voters or a reconnection. An idle group stays silent.
- **One random name for all the runs of a memo,** in place of a list of the last 16. It is shorter, but voters could then not refuse a memo
  from a snapshot of memory after they had heard a later run.
- **A mapped file.** A plain write into one page of a tmpfs cannot be cut short by a kill either, and a full tmpfs gives an error and no
  signal. It also goes through `disk.FS`, so the simulation runs the real code.
- **Dropping the wait for a young catalog once every node has answered.** "Every node" goes by lists that may be as old as the disks.
  What went is the wait for a catalog that never stopped: each of its members now says for how long it has been in a quorum.

## What it gains

`make bench-crashes`: three sites 30 ms apart, 400 requests/s, all on four cores of a machine that was busy with other work. Times are from the nodes' start
to the next acknowledged write, in three rounds. The figures before are from the black-box comparison, under another load.

| | Before | Now | By |
|---|---|---|---|
| A site is down, and the primary is killed | until the site returns | 1.03, 0.78, 0.83 s | the memo |
| A site is down, and both others are killed | until the site returns | 1.45, 1.30, 1.59 s | the memo; the inquiry waits 1 s for the silent node |
| All nodes are killed | about 10 s | 2.15, 0.84, 0.32 s | the memo, and the catalog's uptime |
| All nodes lose power, and the catalog stays up | about 10 s | 0.78, 0.64, 0.67 s | the catalog's uptime alone |

With `-vouched 1000`, the command returned after 1.1 s, and all 1,000 sleeping services had leaders after 4.2 s (one run).

## What gets worse

A machine is restored *with its memory*, unannounced, to a moment when its node was not running, and f voters have heard no run since.
That was safe, and can now lose a write (`TestAnUnannouncedRestoreOfMemoryCanBringBackAMemo`). So can a restore to a moment when it was running, if the process then ends
before a peer has exposed it. No rule closes either. We accept it because
the same restore to any moment when the node was running could already lose one.

A member that has kept its ID owes a restart, so its next term as leader begins with one more commit.

## What still needs an operator

[A crash amid a change of voters](bugs/a-restart-amid-a-change-of-voters-stopped-a-service.md) and [a missed restart](bugs/killed-voters-that-missed-a-restart-stayed-out.md) no longer do.

A machine that reboots has no memo, so a rolling reset that takes more than f voters at once still stops a service until all are back.

## Three seeds that fail

A long run of `TestNoOldOrCopiedDiskResumesAmidCrashes` found these. [All three now pass](bugs/redundant-was-said-before-the-voters-knew.md).

**`service` 435179890263 and `restarts` 768213995004: the checker is too strict.** A node is killed, and its disk is copied. The next run
resumes by its memo, and is killed before it syncs again. A third run starts on the copy, and resumes too. The checker reports I8, because
the second run held the ID and the copy is older than that run. But a trace shows that the second run sent only hellos, introductions and
pre-votes, and that the stored state was the same in all three. So the copy lacked nothing. Votes and acknowledgements wait for a sync, and
a sync that has records changes the frame in the memo first, so a disk that lacks one is refused. An exact check would mark the disk with a
run only once that run has synced a record while it held the ID.

**`restarts` 768213982223: the leader is lost as a repair ends.** n1 has lost its vote after a power cut, which leaves n0 and n2 as voters. n0 commits
n1's promotion, and is lost for good 12 ms later, before the others learn of the commit. They still go by two voters, so they wait for n0.
The simulation took the group for repaired, because `staffed` asks only the leader.
