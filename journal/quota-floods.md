# A write that passes the quota, and its neighbours

**The problem.** The kernel caches an app's writes, so the mount hears of them too late to refuse. Past an overdraft of 64 MiB the mount fails, and the primary starts again from the last commit.
A write that no cut has listed is then refused, and can be sent again. One that a cut has listed as running is in doubt. A flood slows every other write in the app, so cuts listed them all:
nine writes of 200 MiB at a quota of 64 MiB left 254 others in doubt in the trial that found it.

## Options

| | |
|---|---|
| Let the flood finish, however far past the quota | Rejected on paper. The quota would bound nothing, and a restore is bounded by the overdraft. |
| Ask the mount before every write | Rejected on paper. It costs a round trip for each write, and does not cover `mmap`. |
| Slow the flood's page faults, so that its neighbours finish | Rejected on paper. A runtime that stops all threads for its collector waits for the faulting one, so the neighbours would not run. |
| Trap large writes with seccomp | Not tried. It would cover writes to files that are not empty. |
| **Ask before the first write to an empty file** | Chosen (`capture/oversize.go`). That is how apps save a file in one call, and the app gets a plain `ENOSPC`. It costs one round trip for each new file, only within 2 GiB of a quota. That cost was not measured. |
| **List no write while a flood nears the quota** | Chosen (`primary/flood.go`). After 4 MiB of growth between two cuts, within 128 MiB of the quota, a cut waits for the running writes, for up to 500 ms after the last such step. |
| **Let sealed cuts commit before the primary ends** | Chosen, for up to 2 s. They hold the responses of writes that earlier cuts listed. |
| **Undo a running write's cut that leaps into the last 8 MiB of the overdraft** | Chosen. In one run before these changes the fourth flood committed 127.4 of the 128 MiB. SQLite never started again, so no `DELETE` could run. Cuts with no running write are exempt, since MariaDB's start may need that room. |

My first guess was that the neighbours were listed during the large `write`. No cut can be sealed then. They must be listed just before it, probably while the app fills its buffer, so no rule for cuts could help in that case.

## Measured

Five sites on four cores of a busy machine. SQLite takes 400 requests a second, 40% of them writes, at a quota of 64 MiB. The counts are of other clients' writes that ended `in-doubt`, in each run.

| The flood | Before | After | Longest pause, before and after |
|---|---|---|---|
| Three calls that write 200 MiB to a new file | 28 | 0, 0, 0, 0 | 3.1 s; 0.9 to 1.4 s |
| Six floods of 200 MiB through `mmap` | 46, and 147 in a run that ended after four | 10, 9, 4, 19 | 3.2 s; 2.0 to 4.7 s |

The first row owes all to the first change. The others were not measured apart, and only the last two runs had the fourth.
Of the 42 that were left, 19 were streams. The runs shared their cores with other tests, the last most of all, so the pauses say little.

## Left

- A write whose response is a stream is listed as soon as it has its head, so one that is running when the mount fails is in doubt.
- So is a write that was listed before the flood showed, and that could not finish before its end. A flood shows only at its first writeback.
- One oversized call to a file that is not empty still fails the mount. [To ask before every write](bugs/one-write-at-16-tib-kept-ending-the-primary.md) cured that, and cost too much.
- A write that ends within the last of the overdraft, or a background job, can still leave too little room for the app to start. Only a deploy with a larger quota mends that.
