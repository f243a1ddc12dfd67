# A release that ignores the data is deployed if the current one cannot be rehearsed

**Open. Found by** an independent test of the operator's tools at 0b975d79.

**Seen:** `deploy` exited 0 without `--force`, and a linearizable read then gave 200 with an empty list, in three runs of three.
The old file stays in the volume, but later writes go to the new one, so a rollback hides those.

1. Deploy an app that calls a service of its `uses` as it starts, and then opens `/data/db`.
2. Write a record.
3. Deploy a release that opens `/data/other` instead.

Without the call, step 3 is refused. [The page](../../docs/deploying.md#a-wrong-state) says that if the current release's rehearsal fails, Driftwell "assumes that the release opens its data".

An app that saves only at its stop signal needs no call for this, if it has not been stopped yet (two runs of two). After one `restart`, step 3 is refused.

**Cause:** `Leader.Succession` sets `OpensAtStart` from `Assumed`, but not `FindsAtStart`. `Succession.Judge` then passes any release that has looked up a name, even one that is not there.
By reading, that holds for every app that needs the network before it opens its store. In the second case `hasData` is asked before the old app has saved, so nothing is checked, not even a narrowed `state`.

**To try:** let `Assumed` demand a found file, and decide again after the old app's last cut. There is no test yet.
