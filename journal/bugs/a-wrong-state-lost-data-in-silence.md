# A wrong `state` lost data in silence

**How it showed.** A release that widened `/srv/db` to `/srv` served from an empty store. An app that kept its data in `/tmp`, or outside `state` beside one change in it, lost it at its first sleep, with no warning.

**Cause.** A lookup that found nothing counted as use of the state. The watcher passed over names like `tmp`, and stopped for good at the first write that reached `state`.

**Fix.** Where `state` has moved, or the release before found its files as it started, the new one must find a file that it did not make. To widen or narrow a `state` that holds data needs `--force`.
Changed files that may be data make a *doubt* (`statecheck/doubt.go`): `status` warns, and the service neither sleeps nor is moved by the planner. They are listed afresh before each sleep.

**Cost.** An app that writes harmless files outside `state`, under names that do not say so, loses sleep and automatic placement until they are in `scratch`. The container's own files are listed once more at each start,
and up to every 10 s under writes. Data that is both named like litter and written beside changes to `state` [is still missed](../open.md#nodes-and-apps).

**Tests.** `TestKioskIsNotReleasedOnAnEmptyStoreWhenStateIsWidened`, `TestKioskIsNotReleasedOnAnEmptyStoreWhenItLooksInTheWrongPlace`, `TestDataOutsideTheStateIsNoticed`, `TestWhichFilesAreInDoubt`, `TestWhichStartsIgnoreTheState`.
