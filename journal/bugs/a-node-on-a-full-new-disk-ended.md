# A node whose new disk was full ended by itself

**How it showed.** In `make soak-queue` (seed 73985514), a disk was filled a tenth of a second after its node had started on it, empty. The node exited with status 1, and stayed down once there was room. systemd would have started it again. Nothing was lost.

**Found by.** That soak.

**Cause.** A node could start on a full disk only if its directories were there already.

**Fix.** A start that fails for want of room closes all that it has opened, says so, and begins again a second later.

**Cost.** Such a node logs a warning each second, where it used to exit.

**Test.** `TestANodeWhoseNewDiskIsFullWaitsForRoom`.

**Review.** On real processes such a node then became the primary and took writes, and leaked no descriptor or goroutine. But each try kept some 20 kB of memory, and more with a large mirror,
since the credentials went on watching for revocations on behalf of its closed mesh. A mesh now ends that as it closes: `TestCredentialsKeepNoMeshThatHasClosed`.
`dev start` waits for such a node for a minute, and then fails.
