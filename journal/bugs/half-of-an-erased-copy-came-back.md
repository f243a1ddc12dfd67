# Half of an erased copy came back

**How it showed.** `make soak-operations` failed now and then. A member left its group, and its copy was erased. After a power cut the node reported `copy-damaged`, though nothing had rotted. No data was at stake.

**Found by.** The soak, in `make soak-operations`.

**Cause.** The removal was never synced, so the volume's index could come back without its blocks.

**Fix.** The directory of services is synced after it. A power cut during the removal itself can still give that event.

**Cost.** One sync for each copy that is dropped.

**Tests.** `TestACopyThatLeftItsGroupStaysErasedAfterAPowerCut`.
