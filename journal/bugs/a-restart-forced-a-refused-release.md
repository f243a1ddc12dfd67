# A restart forced a refused release on every instance

**Found by** an independent test of instances at 60fc4d91.

**Seen:** a release that ignored the data failed in one instance, and halted. `restart` then installed it in all, and a confirmed write was lost. After `stop` and `start`, an instance that had kept its old release stayed down.

**Cause:** a change of power set `Forced`, and instances inherited it together with the service's code. A stop has no trial start, so it installed anything.

**Fix:** only `--force` forces. An instance that has kept its release gets the change of power alone. See [the design](../power-and-code.md).

**Cost:** `restart` no longer spreads a halted release. Deploying it again does.

**Test:** `TestRandomCommandsGiveAnInstanceOnlyWhatTheySay`, `TestNoChangeOfPowerIsForced` and `TestCommandsReachInstances`.
