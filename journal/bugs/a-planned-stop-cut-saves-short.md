# A planned stop still cut two kinds of save short

**Found by.** Somebody who had not written the default stop, on real processes.

**An app that outlives its own raise.** A Python server that ends as Uvicorn does, by restoring the default action and raising SIGTERM, lost what its `atexit` handler saved: at a move, a deploy and sleep.
Process 1 survives that raise, so under Docker the handler runs. The node took any raise for Node.js's attempt to die, and killed the app.
It now does so only if the signal was handled with `SA_RESETHAND`, as Node's is. Asking whether the signal was blocked at the raise would not do, since musl's `raise` always blocks it.

**The last sidecar.** All containers shared two graces. If the app and one worker used theirs up, the database behind them was killed with no signal.
Each container now has its own. The bound on a whole service stays at two minutes, which nine containers with the default grace do not reach.

**Tests.** `TestStopWaitsOnlyForAnAppThatCanReceiveItsSignal`, `TestTheLastSidecarSavesThoughAllOthersUseUpTheirGrace`.
