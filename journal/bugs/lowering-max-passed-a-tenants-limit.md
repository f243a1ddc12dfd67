# Lowering `instances.max` got a tenant past its limit

**Found by** an independent test of instances at 60fc4d91.

**Seen:** a tenant that might have 6 instances had 15.

**Cause:** the limit goes by `max`, which could be set below the count.

**Fix:** the directory refuses that, and heeds a lower limit from when its release is pending.

**Cost:** such a deploy or rollback fails until instances are deleted.

**Test:** `TestAReleaseAllowsForEveryInstanceThatThereIs`.
