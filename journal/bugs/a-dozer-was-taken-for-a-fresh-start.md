# A dozing app was taken for one that had just been launched

Found by a review of [dozing](../dozing.md), before any release had it.

**Bug.** A primary knew nothing of the hours for which its first run might have been going.

| What | Fix |
|---|---|
| It learnt of the container only when its supervisor's goroutine launched it. A cut before that froze nothing, though the app was running (I1). | `primary.Config.Running` is known from the beginning. |
| It counted a start's changes from its own beginning. So a command could cut an overdue start that had consumed its save earlier, instead of undoing it. | They count from the mount's beginning. |
| Without `health`, it forgets the processes that died under a lock in a start. So it also forgot a worker that had died in the middle of a job during the doze, and live readers could show that half of a job. | With `readers: live` and no `health`, a dozer is dropped if a process has ended and a file has changed since its start. |
| It took over a mount that had failed, as on a full disk, and ran the first write in vain. | Such a dozer is dropped. |

**Cost.** One more pass over the mount's open files at each wake. It was not timed.

**Tests.** `TestACutBeforeTheFirstLaunchFreezesAnAppThatIsRunningAlready`, `TestACommandUndoesAnOverdueStartThatBeganInADoze` and `TestNoPrimaryTakesOverADozerThatHasComeToHarm`.
