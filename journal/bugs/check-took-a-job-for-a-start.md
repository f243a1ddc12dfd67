# `check` took a background job for something that an app does as it starts

**How it showed.** On a busy machine `TestEachFlawIsFoundAndNoOther` failed in two runs of three. An app that writes every 10 ms was rightly found unfit for snapshots, but for the wrong reason: "As it started", with a pointer to `disposable`, which does not help such an app.

**Found by.** Repeated runs of the tests on too few processors.

**Cause.** `check` looks for changes once a second instance has started, and again after leaving it alone. The first finding stood, so the reason depended on whether the job's first turn came before the first look.

**Fix.** The start is blamed only if the instance then changes nothing by itself.

**Test.** `TestEachFlawIsFoundAndNoOther/ticks-from-the-start`.
