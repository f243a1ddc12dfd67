# Snapshots of stopped machines passed for a restart that lost nothing

**How it showed.** In one process: five of six machines were shut down cleanly and copied with the catalog. The sixth then made a key. With the copies restored and the sixth off, that key answered empty. Without the catalog's copy nothing goes wrong, since the catalog has recorded the later restart.

**Found by.** A review, by reading. That test reproduced it.

**Cause.** A member that resumed by the proof of a clean stop counted as never having gone back. But its holders' disks were copies of the same moment, and had the proof still unused.

**Fix.** Such a member owes a doubtful restart if a holder has restarted too, or itself owes one. Reports say the latter in a tagged field, which 0.5.0 passes over, so that it holds in whatever order the machines boot.

**Cost.** After most of a directory's machines have rebooted together, new keys wait for every node, as after a power cut. A job's times in such a reboot are skipped, as the manual already said. A reboot of one machine at a time costs nothing.

**Test.** `TestADirectoryOnSnapshotsOfStoppedMachinesIsNotTakenForIntact`.
