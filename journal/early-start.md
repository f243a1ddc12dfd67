# Starting slow apps early

**The problem.** A move or a failover stopped writes for the app's whole start: 4 s for a small Rails app, and 20 s or more for a large one.
[Earlier](handover.md#counting-trips) an early start was ruled out, because an app may cache what it reads. But most of a slow start loads code, and reads no state.

| Option | |
|---|---|
| Restore the app's memory with CRIU | Not measured: Debian's fails its own check on this kernel. Memory fits only the cut at which it was dumped, so it could not help a failover. |
| Hold the app's first look-up of a name | The prototype. It took Redmine's move from 4.0, 5.1 and 3.5 s to 0.15, 0.24 and 0.25 s. But `stat`, `ls` and `statfs` of the root showed an old state. |
| **Hold everything that could show the state** | Built. The kernel keeps none of the root's attributes on a standby, so every path through it asks first. |

`make bench-slow-start` has an app that sleeps for 20 s before it reads its files, and sites 10 and 20 ms apart. In one run, on five cores of a busy machine,
writes stopped for 76 ms at the move and 433 ms at the failover. The targets are 500 and 1,500 ms. No real app has been run on the finished code.

## What the prototype had not met

- **Only the app may wait.** An operator's `df` would hang on the mount. The app's threads are told by their network namespace.
- **The wait must outlast the promotion.** The held call may be an `unlink`, and the app may turn out to be of the wrong release. So the call is let go only
  when the primary takes the container, and is otherwise refused.
- **A held thread cannot be killed,** since the kernel waits for the answer to a request that it has delivered. So its calls are refused first.
- **Freezing every waiting app was built, and dropped** ("standby: freeze a waiting app only if it goes on working"). The freezer's signal put the held thread
  into state D, which adds one to the load average for each app. Now an app is frozen only if it has opened its port, tried `outbound`, or goes on using a processor.
- **A copy can restart unnoticed,** and was then without its app until the next renewal, a minute later. Watching the number of its run did not help
  ("member: ask a successor to stand by again as soon as it has restarted"). The request is renewed every 15 s instead.
- **A deploy whose early start fails gets a second attempt without one.** The wait may have been the cause. A bad release that passes its rehearsal thus pauses the service twice.

**Not built:** sidecars and `scratch`. Their mounts look up directories inside the state as the container is set up.
