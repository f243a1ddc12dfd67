# An instance that was restored to the middle of a deploy never took that release

**Still open.**

**How it shows.** An instance was restored to a time at which the service's current release was starting in it. The command exited 0, and the instance went on serving the release before.
So did a second instance, which was then restored to before the deploy. The release was sound, and had run in both.

**Promise.** A restored instance starts with the release of its state, and then takes the service's current one (docs/instances.md).

**Found by.** An independent test of the operator's commands at 60fc4d91, on real processes.

**Steps.**

1. Deploy a service with `instances`, and write to the keys ada and bob.
2. Deploy a release whose app takes 3 s to start.
3. Restore `shop/ada` in place to 1.5 s after the time that `releases shop/ada` gives for release 2. After 12 s, restore `shop/bob` to before the deploy.
4. After 20 s, `instances shop` shows neither as current, and `releases shop/ada` shows release 2 as failed.

If both are restored to before the deploy, both take release 2.

**Cause.** `restoration.nextHistory` marks the pending release as failed. The sweep sends the same request ID, so `History.Begin` takes it for a repeat, and returns that failure without a try.
The sweep then halts for all instances.

**A possible fix, not tried.** Clear the request ID of a release that a restore has failed.

**Tests.** None yet.
