# A move stopped a streamed write that had changed no file for a while

**How it showed.** With no fault, a write that was busy with a call to another system was left half done, and its retry got 409 `in-doubt`.

**Cause.** A drain took a streamed write for an idle subscription if no file had changed for a `request_timeout`. It also stopped any that was five minutes old.

**Fix.** That guess is deleted. Each drain has a `drain.Policy`, and only `--force`, `stop`, `restart` or a primary that must leave its node stops such a write.

**Cost.** A subscription by `POST` on a write route fails moves and deploys, after up to five minutes, and holds up a node's drain for as long as it is open. Any client can open one.
Beside any subscription on a write route, the planner moves no primary.

**What remains.** A command still closes a `GET` that is answered with events. With no `reads` in the spec every `EventSource` is such a write, so one open page would otherwise fail every deploy.

**Tests.** `TestAMoveWaitsForAStreamedWriteThatChangesNoFileForAWhile`, `TestOnlyADrainThatMayStopAStreamedWriteSucceedsBesideIt`, `TestOnlyForceStopsAStreamedWriteThatOutlastsTheWaitForIt`.
