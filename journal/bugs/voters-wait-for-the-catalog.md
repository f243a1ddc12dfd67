# Without the catalog, restarted voters wait, and only f are replaced (open)

**How it showed.** Two voters of three lost power while the catalog was down. The service waited for it, though the third had run on. The guides spoke only of a restart of all.

**Found by.** An independent test of the core at 6258d9af.

**Why no fix is possible.** A, B and C are the voters, and A runs throughout.

1. B and C lose power, and return.
2. A is cut off. B and C move the service to D, E and F, which take writes. B and C are restored from disks of before that, and reach only A.

The three have the same states and messages in both. Any number of former members may return, so they must wait in the second. The same holds if A has restarted too.

The catalog's word settles that only because a group keeps f+1 of the voters that it lists. If more than f were replaced while it was down, most of those could be former members on old disks, and the others could have missed the change.

**Tests.** Expected to fail: `TestVotersThatHaveRestartedGoOnWithoutTheCatalog`, `TestMoreThanFVotersAreReplacedWithoutTheCatalog`.
