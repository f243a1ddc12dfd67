# Stated limits

**The problem.** A review held that ten known issues were not bugs of Driftwell's: a bare server shows the same, or they need somebody's false word.
Moving an entry out of the list on a wrong argument would hide a bug. So each argument was checked again, on its own.

**The rule.** An entry leaves only if the same app, with the same fault and no Driftwell, gives its client the same or worse, or if it needs a false word or more than f lost disks.
That is weaker than [the earlier rule](assumptions.md), that no fix can exist. So the killed worker without BPF, which failed that one, passes this.

## What was run without Driftwell

Small Python servers on the loopback, once each, on a busy machine.

| The server | Its direct client |
|---|---|
| sends a head with no length and half a body, and is killed | curl exits 0 with the half |
| does so, and raises an exception | curl exits 0 with the half |
| moves a coin between two files, over and over, with no lock | 104 of 200 reads show half of a move |
| does so under a lock in memory, which its reads take too | 0 of 200 do, though the files held half of a move at 190 of 200 looks |

The other arguments were checked by reading the code, and by the tests below. Docker was not run.

## What holds

| Entry | Why | The test that now asserts it |
|---|---|---|
| More than f disks go back, or a false word to `recover`, `--force` or `node vouch` | No disk within reach has the write. | Those in [the fault model](../docs/guarantees.md#what-driftwell-survives) |
| `logs` shows a piece of a secret, or a short or encoded one; `exec` masks none | A bare app's output is not masked at all. The routes for logs and for `exec` admit the same callers, and no token is read-only. | `TestOnlyTheRestOfACutSecretIsMaskedIfItBeginsAsAWord`, `TestAnEncodedOrVeryShortSecretIsLoggedAsTheAppPrintsIt` |
| A forgotten revocation | The whole catalog must go back unannounced, which is more than f disks. Half of the nodes must then vouch for a token, so the revocation holds unless those that saved it have lost it too, or joined after the snapshot and are out of reach. | `TestATokenWhoseRevocationEveryDiskHasLostWorksUntilItIsRevokedAgain` |
| `--at now` for a lost cluster | All 2f+1 members are lost. The command prints the time, and that later writes may be missing. | `TestNowGivesALostClustersLastStoredStateAndSaysSo` |
| A failing runtime closes its connection | The second run above. | `TestACommandThatClosesOnItsWayToAFailureEndsItsCallCleanly` |
| A killed worker without BPF | The first run above. | `TestWithoutBPFAWorkerThatIsKilledAtOnceLeavesACleanEnd` |
| A read at the primary shows half of a write | The third run above. | `TestAReadAtThePrimaryShowsWhatARunningWriteHasDoneSoFar` |
| A session does not cover ports, or requests without cookies | A bare server does not show this. But the default level does not either, and `session` is promised for each token, of which these carry none. | `TestAReadWithoutCookiesIsLinearizableAndLeavesTheSessionAsItWas`; none for ports |
| The black box | A response without a length is the first run. A backup holds what `kill -9` leaves. `readers: live` and `hold: sync` are the tenant's word, and no command adds either to a spec. | Those in the fault model |

Three things go beyond a bare server, and the manual must not hide them. A gateway gives a response without a length a framing of its own, so the client cannot see that it had none, and a retry gets the same half.
The last lines of a failed release or of a job are stored with the service, so a secret that escapes the mask can be in a backup. And `check` offers `consistency: session` to a spec that names no level.

## What stays a known issue

- **A reader shows half of a background job.** The argument was that a snapshot shows what a restart after `kill -9` would. It does, but nothing was killed: in the fourth run a direct client never sees the half, and a snapshot of those files would.
  Nor is it a false word. `check` offers `readers: snapshot`, and the manual named such a job only against `live`. [No cut shows such work](hiding-work.md#what-remains).
- **A write that is stopped for hanging stays half done.** Driftwell itself kills the app, where a bare server might have finished. Its client is told `in-doubt`, so it is no wrong answer, and it has joined the entry on that restart.
- **One voter that is restored with its memory.** That is one fault, with no false word. [Two cures were built](restored-memory.md).

The tenth entry, a failed release's writes, is judged with [calls to the outside](outbound-calls.md#starts).

**The cost.** No product code changed. The expected failures that became plain tests no longer start a process each.
