# Restarting a reader without losing its cache

**The problem.** In a day at 8 GiB every live reader restarted at every move. Once the old primary's node then refused 274 requests within a second.
The reader's successor had a new mount, and so an empty page cache. It also began late. A SQLite app that stops in order removes its `-shm` file, and the old
reader, paused meanwhile, was given 50 ms to let go of its lock on that file, which it never does.

| Option | |
|---|---|
| Do not restart. | [Rejected before](readers.md#what-a-restart-costs): the new primary would have to skip its recovery. |
| Fill the spare's mount, as a standby's is. | Not built. A standby holds some 800 MiB at this size, which would take a second of copying at each replica, and a failover gives no notice. |
| **Restart the app on the old mount.** | Chosen. It copies nothing. To the mount this looks like an app that closes its files and opens them again, which live readers already allow. |

The spare container, called an heir, waits on the running reader's mount. When that reader cannot advance, it is killed, the mount is checked for changes and
moved, and the heir's app runs. If anything fails, the next reader starts on a new mount, as before.

**The price** is that the old reader cannot answer during that start. So an app that takes 250 ms or more keeps the old way. So does one whose container
looks at the state as it is set up. The inherited pages stay charged to the dead container's control group until the kernel reclaims them.

## What it gains

`make bench-failover BENCHFLAGS='-state-mib 1024 -failovers 1 -length 4s -move-level linearizable'`, with temporary timers and without the write log: 6,000 requests/s,
10 ms between sites, three runs of each in turn on a quiet machine. The first pair had a noisier host. "After" also had the change to containers that is reverted below.

| ms | Before | After |
|---|---|---|
| Handover: from a healthy primary to the first new reader | 135, 134, 125 | 76, 109, 77 |
| Reads' median in the first 250 ms | 116, 120, 126 | 60, **152**, 29 |
| Reads' p99 in the next 250 ms | 74, 55, 86 | 27, 44, 27 |
| Writes stop | 137, 105, 113 | 144, **146**, 111 |
| Waits are normal after that | 113, 145, 137 | 106, **354**, 139 |
| Failover: from a healthy primary to its new reader | 185, 175, 242 | 120, 175, 94 |
| From the primary's start until it is healthy | 91, 53, 78 | **169, 127, 97** |
| Writes stop | 780, 659, 682 | 656, 632, 714 |
| Waits are normal after that | 1,470, 841, 1,068 | **1,844, 1,368**, 1,036 |

Nothing was refused in any run. The first row's gain is mostly the 50 ms. The two changes were not timed apart, and **nothing was measured at 8 GiB**, where the cache should matter more.
A failover shows no gain, since its backlog is one of writes. Its app started more slowly in all three pairs, which is not explained. The heir's container may now be made just as that app starts.

## Where a handover's time goes

These are the three runs before the change.

| Stage | ms |
|---|---|
| The drain | 1 to 16 |
| Preparing to signal the app | 2 to 3 |
| The app exits | 18 to 21 |
| The last cut | 2 to 5 |
| Its commit | 11 to 13 |
| The offer and the election | 8 to 9 |
| Promoting the standby, and running its container | 9 to 10 |
| The app starts | 31 to 39 |
| The first commit | 28 to 33 |

The app's own exit and start use up the target's 50 ms. **Tried and reverted:** keeping the mount namespace alive, so that the app's last process need not
take it apart (`container: do not wait for a stopped app's mounts to be taken apart`). An idle app was killed in 2.4 ms instead of 5.5, but under load the exit took 21 to 27.
To try: send the offer behind the last cut without waiting for its commit, which would save one round trip. The old primary could then not release what the app said on its streams as it stopped.
