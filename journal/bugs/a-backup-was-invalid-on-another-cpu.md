# `restore --check` refused a sound backup on another CPU

**How it showed.** On arm64, the command called a backup of an amd64 service an invalid image, and yet restored it.

**Found by.** An independent test of backups at 60fc4d91.

**Cause.** It checked the image as a node does, against its own machine's platform.

**Fix.** The command leaves the platform to the nodes.

**Tests.** `TestOnlyAMachineThatWouldRunAnImageMindsItsPlatform`.

**Cost.** Only the restore itself finds that a cluster has the wrong CPU for a backup.
