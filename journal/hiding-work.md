# Hiding work from readers for as long as it lasts

## The problem

Three guesses let readers show half of the app's work. Each had a test that was expected to fail.

| Guess | Wrong for |
|---|---|
| A `GET` that has sent events for five minutes is a subscription | [A long job that reports its progress](bugs/a-reader-showed-half-of-a-get.md) |
| A write lock that has been held since the start is the store's own | [A job that began with the app](bugs/a-jobs-lock-passes-for-a-lifelong-one.md) |
| What follows a message on a port or a WebSocket is background work | [A write that comes that way](bugs/a-reader-showed-half-of-a-grpc-call.md) |

Each cure had been built before, and dropped because it could leave readers with nothing to show. But that costs only time: a reader that
is shown nothing for ten seconds stops answering at the next commit, and the primary takes its reads.

## The choice

The guesses are deleted, with the five-minute limit on a gRPC call. The primary sends that next commit after twelve seconds whenever readers lack a finished write.
It used to wait five minutes, which is how old a read beside a subscription could be.

These were weighed, and not built:

| Option | Why not |
|---|---|
| Trust a lock until files change under it with no write running | A job can do its first half before the app is healthy, or beside a write. |
| Take a message for a heartbeat if no file changes for a while | On a busy service some file always changes. On an idle one it is the first guess again. |
| Hide messages from live readers too | Their tenant has vouched that locks show all work, and a change without one brings in snapshots, which do heed messages. An SQLite app with one-way heartbeats would lose its near reads for nothing. |

**A trap.** A hidden cut makes the next one report, in case it is quiet. Under a lock that is never released, every read at the primary would have put an entry into the log.
A cut that finds the lock still held now reports nothing.

## What it costs

Nothing was timed. These lose their near reads while the work lasts, and their backups wait and then say that they may hold part of a write:

- `readers: live` on a store that keeps a *write* lock for life. An event says to set `readers: snapshot`. SQLite in WAL mode keeps only read locks.
- Any readers, beside a subscription on a write route.
- Snapshot readers, beside a message that gets no reply, a gRPC subscription, or a port so busy that some message is always open.
  A client's answer to the app's own heartbeat is such a message. One open Socket.IO page would so have hidden nearly every cut, so its heartbeats are recognised, by its URL and their one character.

At first only the lock had an event, so a tenant could not learn why the other two had cost it its near reads. Now all three have `reader-demoted`, once in each run of the app.

Quaystall loses nothing. On a busy machine, beside 150 writes a second, a far site served all of some 1,050 session reads without a token in 30 s, with either kind of reader.
So it did on 0.4.0. That was one run of each, and no reader had an event.

## What remains

At first any message from the app counted as the reply, so a broadcast, or the first of two pipelined replies, ended the hiding early. A message now counts as work until its connection ends
(`TestNoReaderIsShownHalfOfTheSecondOfTwoPipelinedMessages`), and for one `request_timeout` more if its client ends it. So snapshot readers get no new cut while any client that has spoken stays connected.

| Not chosen | Why |
|---|---|
| Count replies | A port's bytes show no boundaries, and a broadcast would still count. |
| Take a change after the reply for more work | The app may make that change before the relay has read its reply. |

**A background job cannot be hidden.** Take two apps that each write a file during a request, reply, and sleep. One has finished. The other holds a lock in memory, and will write a second file later.
Up to then both have made the same system calls, on the same files. A reader must answer for the first, or no write would ever reach one, and so it answers for the second.
Only the primary can tell them apart, by running the read. To wait for still files, or to give up readers once the app has been seen to work unasked, would miss just this case. The latter would also take readers from every store that compacts in the background.
So this is part of what a tenant vouches for with `readers`, and [the guarantees](../docs/guarantees.md#the-app-is-a-black-box) state it.
A bare server would hide that half, however. So it is a known issue too: `TestNoReaderIsShownHalfOfABackgroundJob`.

### An attempt all the same

55b0347e, "visibility: hide all cuts from snapshots once the app has worked unasked", gives snapshots the rule that live readers have. It was taken back in the next commit.
These ran against a real primary in virtual time, with `go test ./internal/replica/primary -run 'Shown|Snapshot|Quiet|Readers|Hide'`.

| Case | With the rule |
|---|---|
| A job changes a file after a write's cut, with no write running | Hidden, so the open test passed, once it began with a write. |
| A job does its first half during a write | Shown to all readers, as before. This is the case of the proof. |
| A store compacts once, and a write comes an hour later | Shown to no reader. Nothing says that the work has ended, so the service has no near reads until its next primary. |
| Three older tests, in which an app changes a file for a port's message or a gRPC call | Failed, since their readers never came back. 45 others passed. |

So it cures half of the fault, and takes readers from any app with a timer that writes. Snapshots are also what such an app gets in place of live readers.

### A second attempt

The commit "visibility: hide a run's cuts from snapshots once it has worked unasked" has it, and the next takes it back. It hid cuts only until the app's next start or sleep, and counted a client's message as a request. It ran on a cluster of processes, once for each figure, with `readers: snapshot`.

| Case | Without the rule | With it |
|---|---|---|
| A job begins 0.5 s after a response, and moves 10 between two files under a lock in memory. | 150 of 221 reads showed half of it. | None of 168 did. |
| An app on SQLite adds an audit row 0.5 s after each write, in a transaction. No reader is ever wrong about it. | 99 of 100 reads were near, 15 s after its last write. | None was. |
| The primary's unit tests | They pass. | Two about WebSockets failed, and readers did not come back after a failover. Neither cause was looked for. |

So it cures the job that begins after its write's cut, and takes every near read from a busy app that does as the manual advises. It was not kept in that form.
**What is left to try** is to spare a change that was made under a file lock, as the rule for live readers does. That would spare the second app, but needs the mount to trace locks for snapshots too.
