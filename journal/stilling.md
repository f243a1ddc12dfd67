# Stilling an app

## The problem

A cut needs one pass during which nothing changes. An app that never pauses was frozen for it. We took a freeze for a pause, but the kernel delivers it as it does a signal, and
[programs saved too little](bugs/a-cut-interrupted-the-apps-calls.md). Writers must instead wait where they would wait for a slow disk.

## The options

| Option | Result |
|---|---|
| The freezer of cgroup v1 | It interrupts calls too. In one trial a write of 1 MiB to a pipe returned 65,536. |
| Freeze only the processes that write | Not built. `dd` and every copy-up would stay broken. |
| Have the flusher hold each file's lock | Not built. It needs a thread for each file, blocks the passes' own `fsync`, and by reading can deadlock with `rename`. |
| Make each change wait in its own request | A prototype did. `unlink`, `rename` and `ftruncate` have locked their file by then, so it had to track which locks a pass might want, and let those calls through. |
| **Keep back the answers to requests that come before any file is locked** | Chosen. No waiting thread can hold up a pass, so nothing has to be tracked. |

`capture/still.go` lists those requests. A call that cannot wait goes through, and expires the attributes of the directories above it, so that its thread waits at its next path.
The proof of I1 is unchanged, since the cut still seals only after an empty pass.

## What was not obvious

- `lseek` refreshes attributes just as `write` does, but under the file's lock. Only `/proc` says which call is asking.
- `ftruncate` refreshes nothing, and the prototype needed the freezer for a loop of it. But it asks for `security.capability` before it takes the lock.
  `truncate` by path must not wait there, because in a layer it may be copying the file up, under the lock.
- Passes do not wait for a file that has no name, but its writeback counted as a change. No cut needs those bytes, so they no longer count.

## What it costs

These are from the prototype, which stilled writes in the same way, with two threads and no write log on a busy machine. The modes took turns within one run. The final code was not timed.

| Load | Median cut with the freezer | Stilled | The app's rate |
|---|---|---|---|
| Small writes | 7.6 ms | 6.8 ms | +4% |
| Writes of 1 MiB | 30 ms | 26 ms | −1% |
| Write and rename | 0.7 ms | 0.7 ms | +2% |

The write log sees a waiting write as one that is running. Its file goes back to passes until a later cut finds a pause.
An app that needs the freezer after all pays for up to 65 more passes first, or 5 if each brings 4 MiB.

## What still needs the freezer

A store through `mmap` makes no request. Nor does anything come before `fchmod`, `futimens`, `fallocate` or an `fcntl` lock, which matters only under `readers: live`.
A thread must go on with those alone, through every pass, since it waits at its first `write` or path. `cut_freezes_total` counts the cases. The prototype tried two more steps for them:

- **Keep back the answers to writeback,** so that a store waits in its page fault. `fsync` would wait too, so a pass had to count pages with `cachestat`, which needs Linux 6.16.
  Forced on every cut, it broke I1: one cut had an old mtime. It also stalled for a second 19 times in 175 tests.
- **A CPU quota of 1 ms a second,** which is no signal. It hung an emulated guest with Linux 6.1 in two of three boots, and its cuts took two to three times as long as the freezer's.
