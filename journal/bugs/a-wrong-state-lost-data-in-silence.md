# A wrong `state` lost data in silence

**How it showed.** A release that widened `/srv/db` to `/srv` served from an empty store. An app that kept its data in `/tmp`, or outside `state` beside one change in it, lost it at its first sleep, with no warning.

**Found by.** A reviewer of 5eba9b2, who built the case before the fixes began. That data outside `state` could go unnoticed was already a known limit.

**Cause.** A lookup that found nothing counted as use of the state. The watcher passed over names like `tmp`, and stopped for good at the first write that reached `state`.

**Fix.** Where `state` has moved, or the release before found its files as it started, the new one must find a file that it did not make. To widen or narrow a `state` that holds data needs `--force`.
Changed files that may be data make a *doubt* (`statecheck/doubt.go`): `status` warns, and the service neither sleeps nor is moved by the planner. They are listed afresh before each sleep.

**Cost.** An app that writes harmless files outside `state`, even logs, loses sleep and automatic placement until they are in `scratch`. The container's own files are listed once more at each start,
and up to every 10 s under writes.

**Tests.** `TestKioskIsNotReleasedOnAnEmptyStoreWhenStateIsWidened`, `TestKioskIsNotReleasedOnAnEmptyStoreWhenItLooksInTheWrongPlace`, `TestDataOutsideTheStateIsNoticed`, `TestWhichFilesAreInDoubt`, `TestWhichStartsIgnoreTheState`.

**Review.** The first fix still excused names like `tmp` and `log` beside changes to `state`, and sleep erased three acknowledged writes of three. Two apps can make the same calls and differ only in what they do
once a file is gone, so no rule can tell litter from data. An independent review removed the excuse, and ran the six example apps under load: none has a warning. It also found that the advice named a spec that is refused,
since `scratch` must lie inside a `state` directory (`TestDataThatIsNamedLikeLitterIsNoticedBesideTheState`, `TestAnAppThatLittersSleepsOnceItsSpecSaysSo`).

A second review found that an app which is written to only through WebSockets raised no doubt, since that needed a write request, and so lost its files at its first sleep. A WebSocket now counts as one (`TestWhichFilesAreInDoubt`).
`TestFilesOutsideTheStateAreNoticedThoughAllWritesComeByWebSocket` shows that on a cluster.

A third found that `deploy`, `rollback`, `secrets`, `move` and `node drain` erased such files without a word, though `status` had a warning. They now ask for the status first, for up to 2 s, and print that warning (`TestACommandSaysThatItErasesFilesOutsideTheState`).
They go on, since a deploy is the cure, and the files may be logs. A warning can be ten seconds behind the files.
A fourth read that change, and found that the warning goes only to standard error, changes no exit code, and shows nothing that the caller's own `status` would not.
