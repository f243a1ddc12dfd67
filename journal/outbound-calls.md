# Calls to the outside wait for a commit

## The problem

An app with `outbound: true` synced "charged", and only then called a payment service. Its primary was cut off, the client retried the same key at another site, and the service was called again.
That guard works on one server. Here the app's `fsync` returned at once, and the call left before anything had committed.
`TestAKeyChargesOnceThoughItsPrimaryIsCutOff` counted two charges on 0.4.0, and two DNS queries from the primary that was cut off.

## The design

All that an app sends out already passes `container/outbound`, whichever container, command or job sends it. There is no other UDP than DNS. The relay now holds four things as `uses` holds bytes (I2):
a DNS query, a connection's opening, its bytes, and its clean end. Each waits for a cut that began after it, and if that cut is empty, for a quorum to confirm the primary.

- **The waits overlap.** The relay reads up to 32 MiB ahead, and a connection's first bytes wait beside its opening.
- **`hold: sync` changes nothing here.** The tenant vouches only for what its ports show.
- **A lost quorum delays a call, and does not break it,** for as long as the primary lasts.
- **A stop waits for what is still held,** for up to 3 s. Its old rule, that the app spoke last, would have dropped a `QUIT` that a late reply had overtaken.
- **A relay stops before its container's `Close` returns.** It used to close in the background. By reading, it could then have given a dead container's call to the next primary's gate, also for `uses`.

## Starts

A first deploy, a failover, a move and a wake are cut whenever a call asks for it, so an app that needs the network starts as before. A new release's trial start is the hard case, since it commits nothing until it is healthy.
Three things are wanted: the app starts, no call rests on state that is undone, and a failed release leaves no write. If a release writes, and then cannot go on without a reply, only two can be had.

| Option | Gives up | Outcome |
|---|---|---|
| Let the call leave uncommitted, as 0.4.0 did | the second | On 0.4.0, `TestAFailedReleaseThatHasCalledOutLeavesTheStateBehindItsCall` finds one charge and no record of it. |
| Hold calls until the release is healthy, as for `uses` | the first | Not built. Such an app would need a change to its spec. |
| Refuse calls in the trial of a release that passed its rehearsal without them | the first, in part | Not built. An app that fetches something once as it starts, and carries on if it cannot, would lack it after every deploy. |
| Cut the trial for the call | the third | Chosen, and [the old release then waits](#the-old-release-waits). |

These narrow what is given up:

- The rehearsal has no network, so a release that is simply broken fails there and changes nothing.
- The first call after a write waits a second. A start that succeeds or fails within it is never cut.
- A connection's end always waits that second. We had missed this: the first version committed a release's last write, because its exit closed a connection.
- A start that goes on writing, at 64 KiB a second or more, keeps its calls waiting for up to half of `start_timeout`. It is at work, and so does not need the reply yet. At first we cut after one second
  whatever the app did, so telemetry in the background committed half of a migration. Once some writes have been cut, each further wait is 0.2 s. Nor is a start cut once its container has died.
- A release that adds a state directory becomes current with that cut, since the old one may not run on the new layout. If it then fails, a rollback begins in the same commit that records the failure, and `deploy` waits for it.
  There is none if the old code would miss files that have moved out of its layer, for instances, or if the primary is lost just then. `restart --fresh` [takes over likewise](bugs/a-failed-fresh-restart-passed-for-undone.md).

We looked again for a design in which a failed release leaves nothing, as on 0.4.0. None of these was built:

| Idea | Why not |
|---|---|
| Commit only that the trial began, let its calls leave, and never retry it | No request has run in a trial, but the app's own queue has. It marks a mail as sent, sends it and fails, and the old release sends it again. |
| Cut for each call, and commit the undoing of those cuts after a failure | The same repeat, by a longer way. |
| Try first with calls held, and again with cuts if that fails | Nothing tells a broken release from one that lacked a reply. So a broken one would have its second try, and leave its writes. |
| Hold calls for as long as the app uses the processor | A runtime that loads its code while it fetches its keys would time out, and never start. |
| Hold all calls of a release that has passed its rehearsal | Such a release seldom fails, and one that fetches what it can as it starts would lack that after every deploy. |

The promise of at most one call decides it. A repeated charge cannot be taken back, and nobody is told of it. A migration that was left is named by `deploy`, and `restore --at` undoes it if the tenant so chooses.

`--force` used to imply `calls_at_start`. It no longer does, since whoever forces past one check has not agreed to that.
That left no way to roll back to a first release, which needs no such key. So a rollback now goes by the current release's key too.

### The old release waits

The table lacks a fourth thing that can be given up: that the old release goes on at once. Take a release that marks a mail as sent, and one that migrates a table. Each then calls, and fails on the reply.
The first needs its write kept, and the second needs the old code kept from it. They look alike, so the one course that suits both is to keep the write and not run the old code.

The cut that commits such writes also marks the pending release (`Release.LeftWrites`). No primary starts the current release's app while a later one has that mark, so a failover in mid-trial is covered too.
The commit that records the failure begins a release that stops the service, so that `status`, clients and `start` see an ordinary stop. A start that had written nothing, a restart, and a spec with `calls_at_start` go on as before.

We first meant the new release to take over at its call, as it does for a new state directory. But its check for a wrong `state` comes only once it is healthy, and a failover would have skipped that.

The price is an outage after such a failed deploy, as on one server, until somebody chooses. The old release's readers are shown none of those cuts.
Tests: `TestATrialStartsWritesCommitOnlyWithWordOfThem`, `TestAFailoverDoesNotStartTheOldReleaseOnTheWritesOfATrial`, `TestAFailedReleaseThatHasCalledOutLeavesTheStateBehindItsCall`.

## Groups that may be given up

A commit is worth only as much as its group. A new or recovered group has one member, and a new instance is made afresh by the next request if its founding fails. [Both repeated calls](bugs/a-call-left-on-a-state-that-was-given-up.md).
So each connection and query waits in `Member.awaitLasting` before it reaches the primary's gate. Both conditions stay true once they are, so later bytes need not ask again.

| Question | Chosen | Not chosen |
|---|---|---|
| An instance becomes ready once its app is healthy, and the app may need its call for that. | The waiting call stands in for health, so the founder makes the record ready. | To hold the call until the app is healthy. No app that needs the network could start. |
| The first copies can take minutes, and a resolver gives up after seconds. | An app that can call is not launched until they are there. | To start it at once and let the call wait. A first deploy would then fail or not by the size of its image. |
| A first deploy can be given up too. | It still is, since only its owner repeats it, and then asks for a new service. | To keep every first deploy that has made a DNS query. Its owner would have to delete it before another `--import`. |

## What it costs

Three nodes on one busy machine, with a load average over 100 on 32 cores. The receiver was a Python server in a neighbouring network namespace. Times are medians of 41 calls of one byte each way, and the upload is 512 MiB on one connection.
At 20 ms there were three alternating runs of each program, and at 2 ms one.

| | Before, sites 20 ms apart | After | Before, 2 ms apart | After |
|---|---|---|---|---|
| A call on a new connection | 1.6 to 2.7 ms | 23.6 to 24.5 ms | 1.5 ms | 4.6 ms |
| On an open one | 0.3 to 0.5 ms | 21.7 to 22.1 ms | 0.3 ms | 2.9 ms |
| On an open one, after a write | 1.1 to 1.7 ms | 25.5 to 26.2 ms | 1.3 ms | 5.4 ms |
| Upload | 296 to 459 MiB/s | 200 to 251 MiB/s | 454 MiB/s | 501 MiB/s |

So each flight of bytes costs one round trip to a quorum. By counting, HTTPS to a new host has three or four: DNS, the opening with the hello, and the request. We did not measure the effect on other requests.
A call's cut lists every running write, so more of them are in doubt after a failover. A new release that writes and then waits for a reply starts a second later. Bytes that are held when the app crashes are dropped.

A start that needs a reply while it writes heavily gets that later: one that fetched 30 files of 200 kB was deployed in 8.9 s, in one run, of which about 6 s were these waits.

## What a second look did not break

With sites 200 ms apart, an app, a sidecar, a command and a scheduled job each called a receiver in a loop. None of their calls arrived while no site had a quorum. A TLS exchange took 0.41 s, and a half close got its reply.
UDP, ICMP and UDP from an IPv6 socket reached nothing. An `at_deploy` job that wrote and then called over TLS was deployed, and did not run again after a failover.
Early starts, `hold: sync` and calls during a drain were only read.
