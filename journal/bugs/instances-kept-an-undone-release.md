# Instances kept the release that a restore had undone

**How it showed.** `restore shop --at TIME --force` went back past a deploy, and exited 0. Each instance from before that
deploy stayed on the undone image for good. At 60fc4d91 it went back, but only after the command had ended.

**Found by.** An independent review of the fixes to instances at 35d13c0d.

**Cause.** The restore made no release of its own if nothing differed from that time. An instance refuses a release that
it has left, which is meant for recoveries. And the command did not wait for the instances.

**Fix.** A restore that changes the instances' release makes a new one, and waits for it as a deploy does.

**Tests.** `TestCommandsReachInstances`.

**Cost.** Such a restore takes as long as a deploy, and exits 1 if an instance fails or cannot be reached.
