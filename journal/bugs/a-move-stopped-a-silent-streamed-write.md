# A move stopped a streamed write that had changed no file for a while

**How it showed.** With no fault, a write that was busy with a call to another system was left half done, and its retry got 409 `in-doubt`.

**Cause.** A drain took a streamed write for an idle subscription if no file had changed for a `request_timeout`.

**Tried.** At first only `--force` stopped such a write. Any client could then fail every deploy, and block a node's drain or a pin for ever, with one subscription by `POST`.
The remedy was worse, since `deploy --force` also waives the checks that protect data.

**Fix.** The guess about files is deleted, and each drain has a `drain.Policy`.

- The planner's own moves stop no write.
- A move, a pin, a deploy, a node's drain and a primary that must leave its node wait until the write is five minutes old, which is as long as any write may take.
- Events are taken for a subscription after `request_timeout` if they answer a `GET`, or if that timeout is under 30 s, since such a spec allows no write more time.
  With no `reads` in the spec every `EventSource` is a write, so one open page would otherwise delay every deploy.
- A drain that goes ahead beside any of these records the event `write-interrupted`, with their paths.

**Cost.** A subscription by `POST` that is under five minutes old delays those orders until it is. Beside any subscription on a write route, the planner moves no primary by itself.

**What remains.** If clients keep opening new streams, a drain stops waiting after five to ten minutes, and those that it then stops may be younger. To wait for them it would have to refuse other writes for minutes.

**Tests.** `TestAMoveWaitsForAStreamedWriteThatChangesNoFileForAWhile`, `TestADrainWaitsForAStreamedWriteByItsPolicyAndReportsOneThatItStops`,
`TestNoClientBlocksAnOrderWithEndlessWritesAndNoneIsStoppedEarlyOrInSilence`, `TestNoStreamedWriteDefeatsAPin`.
