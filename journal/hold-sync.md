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
- **An empty cut needs no entry,** but we were [wrong to ask no quorum](bugs/a-replaced-primary-acknowledged-a-write-that-changed-nothing.md). 300 syncs after one write take one entry.

## Signals

We thought that the wait which only death ends had cured `EINTR`. It protects a call only once the node has received it, and [about one signal in a hundred came sooner](bugs/a-signal-ended-a-held-sync.md).
That is two bugs: the node never hears of the sync, and the app sees it fail. The first is cured. A BPF program counts the signals whose handlers lack `SA_RESTART`, and each leaves a debt.
It does not ask which call the thread was in, since that differs by architecture, and a needless debt costs only one round trip. A node that cannot count them holds the app's output, and lets its syncs return at once.

The second is open. Seccomp has no wait that is safe from its first instant.

| Option | Result |
|---|---|
| Have a BPF program edit the saved registers as the handler returns, so that the call is made again | Built. A kernel that is locked down, as under Secure Boot and on our own machine, refuses to load a program that writes to a process. So it never ran, and was removed. |
| Return every sync at once, count it with BPF, and leave a debt | By reading it is a whole cure. But it is the second option above: with many clients it is `hold: output`, also for PostgreSQL, whose handlers are safe. An app that needs this can have it from `hold: output`. |
| Do that only for a process that has such a handler | A filter is fixed before the program runs, and sees only the call's arguments. |
| Receive on a thread of high priority | It would only narrow the window. |
| Let `fsync` reach the mount, whose wait no signal ends | Not built, and the one to try. The kernel holds the file's lock meanwhile, so passes must flush that file without it, or release the sync with a debt. `sync`, `syncfs` and `sync_file_range` never reach the mount, and would need the count of the second row. |

## Testing the tenant's word

Watching for files that change between a sync and a reply would accuse PostgreSQL, which extends tables in mid-transaction, and would
acquit `synchronous_commit = off`, which writes nothing in time. So `driftwell check` judges only what clients see: it holds all syncs,
and runs the app's own client.

## Speed

[The figures](../docs/performance.md#databases) miss the goal of 0.9 of a synchronous standby: pgbench reaches 0.8 with one client, and 0.34 to 0.50 with many.

**The limit with many clients is about a half,** with PostgreSQL's defaults. PostgreSQL lets one process at a time flush its log. With a standby that flush is local and quick, and
the waits for the standby overlap. Here the flush itself takes the round trip. When it ends, the next begins at once, just before the transactions that
were waiting for the freed rows can commit. So each of those waits for two flushes, and pgbench's 20 busy rows change at half the rate.
Cuts are pipelined, but the database never has two syncs outstanding. Redis is the same, since it does nothing while it syncs.

**With one client** the excess is the seal, which took 1 to 2 ms for its two passes over the open files.

Each of these was one run, on a machine whose runs differ by a quarter. The plain runs gave 52 to 57, 277 to 348, and 300 to 408.

| Tried, with `hold: sync` | Transactions a second, by 1, 16 and 64 clients | Verdict |
|---|---|---|
| PostgreSQL's `commit_delay` at 1 ms (two runs) | not run, 309 and 316, 418 and 448 | I expected 0.8 of the standby, since the freed rows' transactions could join the next flush. It reached 0.46. Probably too few finish their last two statements in time. |
| The same at 2 ms | not run, 271, 422 | No better. The example sets neither. |
| Bytes pass without the queue that held bytes use | 41, 218, 351, in the noisiest run | No gain, even for one `SELECT`. Reverted: "primary: time each stage of a cut, and pass a synced port's bytes directly". |
| [The write log](write-log.md) | 58, 358, 453 | It halves the seal. Redis under `hold: output` gains more: its seal falls from over 1 ms to 0.07, and it makes 75, 3,457 and 11,772 `SET`s. |

**`commit_delay` does work, once it covers a whole transaction's statements.** The clients then move as one group, and the best is the round trip over the sum of that, the seal and the delay.
These are transactions a second, with `commit_siblings = 1` and `-quorum-rtt`, from runs of 3 or 4 s that took turns with the standby's, on four cores of a machine with a load of 140 to 300.

| Round trip | A statement took | Clients | The standby | No delay | With a delay |
|---|---|---|---|---|---|
| 100 ms | 1 to 2 ms | 16 | 91 to 95 | 49, 50 | **78, 79** at 12 ms; 74, 74 at 30 ms |
| | | 64 | 155, 159 | 86 | **113** at 12 ms; 115 at 30 ms |
| 40 ms | about 4 ms | 16 | 182 to 224 | 92, 108 | 94 to 118 at 2, 4 and 8 ms |
| 10 ms | not timed | 16 | 367, 470 | 253 | 158 to 207 at 1 to 5 ms, with `commit_siblings = 2` |

So it takes 0.53 of the standby to 0.84 where the delay is long enough and the quorum far, and loses where the delay is too short. No one value suits, so the example sets none. **The goal of 0.9 is still missed.**

A program that poses as PostgreSQL's synchronous standby and calls `fsync` for each piece of log, beside `fsync = off`, lets the waits overlap. It was not made the recipe, because its promise is weaker:
a client that cancels its wait, or sets `synchronous_commit = local`, would show everybody a commit that a failover can undo.

Without such a delay, to go beyond a half, a sync would have to return before its commit while other connections' bytes still pass. That needs to know which bytes
depend on it, which only the database does.
