# Holding syncs, and not bytes

## The problem

A tunnel that holds every byte makes each statement of a transaction wait for a quorum, with its row locks held. In a trial with
the quorum 10 ms away, pgbench reached 10 transactions a second with one client, where PostgreSQL with a synchronous standby reached 58.
A database already says when durability matters: it syncs. So `hold: sync` lets bytes pass, and makes the sync wait.

## Where to hold a sync

These were reasoned from the kernel's behaviour. Only the last was built.

| Option | Why, or why not |
|---|---|
| Answer FUSE's `fsync` late | It would cover every way of syncing at one place. But the kernel holds the file's lock meanwhile, and a cut's own flush needs that lock, so the two deadlock. Merely answering the request would cost each pass a round trip for each open file. |
| Return every sync at once, and hold all later bytes for its commit | It is safe, and with one client it is as fast. With many, some sync is always outstanding, so it is `hold: output` again. |
| Stop the thread with `ptrace` after a write that syncs | The node would become the one to wait for the app's threads, which the filter forbids for good reason: see [containers](containers.md). |
| **Seccomp's notifications, with the second option for what they cannot reach** | Chosen. |

So there is one rule: no byte passes while a sync has returned and has not committed. A sync either waits, or leaves a debt for
which all bytes wait. The debt answers four hard cases at once:

- **`O_DSYNC` and `RWF_DSYNC`.** A filter cannot see how a descriptor was opened. But such a write sends its pages to the mount before it returns, and the mount knows.
- **A trial start** takes no cut until the app is healthy, and **a graceful stop** none until it has exited. A sync that waited would deadlock.
- **A start** syncs much: PostgreSQL syncs each of about a thousand files after a crash. They all share one commit.
- **A restart on the same primary** finds what the last run wrote and never synced, and shows it without syncing. The debt of the start covers that too.

## What was not obvious

- **A freeze.** The trial's wait could be interrupted, so that a cut could freeze the caller. But then a signal makes `fsync` fail with `EINTR`,
  at which databases exit, and an app that is frozen for every cut restarts its sync for ever. With a wait that only death ends, the freezer in turn
  waits for the sync, which waits for the cut. So a freeze now looks at each thread, and is done when all but those in syncs have stopped.
- **One listener.** The kernel allows a process only one, and a tenant's `sendfile` had it. The node now reads it, and passes those calls on to the copier.
- **A cut waits up to 20 ms for running HTTP writes,** which may themselves be waiting in a sync. A sync's cut does not.
- **An empty cut needs no quorum.** All that the app has written is saved, so its sync may truthfully return. 300 syncs after one write take one entry.

## Testing the tenant's word

Watching for files that change between a sync and a reply would accuse PostgreSQL, which extends tables in mid-transaction, and would
acquit `synchronous_commit = off`, which writes nothing in time. So `driftwell check` judges only what clients see: it holds all syncs,
and runs the app's own client.
