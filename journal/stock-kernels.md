# Stock kernels

**The problem.** Every test had run on one kernel, 7.3, with the hybrid of cgroup v1 and v2. The first run on Debian 12, with Linux 6.1 and 6.12 and cgroup v2, found four bugs:
[punched bytes came back](bugs/punched-bytes-came-back-on-older-kernels.md), [exits were not counted](bugs/exits-were-not-counted-on-older-kernels.md),
[a direct write failed the mount](bugs/a-direct-write-failed-the-mount.md), and [tenants ran unconfined](bugs/tenants-ran-unconfined.md). In each, the kernel had accepted what it was asked, and then did something else.

## Trying, not asking

So a node tries each assumption as it starts, with the checks that `doctor` uses. A child dies, and the counts of exits and of deaths must move. A lock is taken, and must be reported.
A FUSE mount that is attached nowhere is given the writeback cache, a bound on dirty pages and mapped owners. That last replaced a comparison of version numbers, which is wrong for a kernel with backports.

On 7.3, on a busy machine, the checks took these times in three runs:

| Check | ms |
|---|---|
| FUSE, dirty pages and user namespaces together | 3.7 to 5.1 |
| Locks | 5.0 to 7.9 |
| Exits | 2.5 to 3.3 |
| Crashes, which is nearly all the loading of programs that a node did before | 48 to 147 |

A race cannot be tried in a millisecond. For those, the code takes one path on all kernels, and the tests run in guests.

## Limits on cgroup v2

| Option | |
|---|---|
| Move the shell's other processes into a child group | It changes a group that systemd owns, and processes that are not ours. |
| Make a group directly under the root | It works, but breaks systemd's rule of one writer, and nothing removes the group. |
| Run again under `systemd-run --scope` | A test program or a library call cannot run itself again. |
| **Ask systemd over its socket for a scope that holds the caller** | Chosen. The process and its descriptors stay as they are, and the scope ends with its last process. |

A node that is alone in a unit without `Delegate=yes` moves too. Its limits would work at first, but by systemd's rules such a unit's group is systemd's to reset.

## Tenants on 6.1

User namespaces there would need the mount to translate owners itself. But a mount is made before its container has IDs, and a standby's long before. So 6.1 refuses tenants.
`--trust-tenants` is for an operator whose tenants are its own teams, and who would otherwise lose their services at the upgrade.

A refusing node counts as drained for tenants' services. That needed no new rule in the mover.

## Dirty pages on 6.1

The bound was said to be absent there. In fact FUSE's default holds: 1% of the machine's limit, or 0.2% of its memory. So it was too low on a small machine, and is too high on one above 16 GiB. The node now sets the nearest percentage, and `doctor` warns if 1% is too much.

A wrong guess: that this alone failed two tests on 6.1. Both older kernels also make a new mount earn its share by writing back, so a test that holds writeback could cache almost nothing. Those tests now set `min_ratio`.

## The guests

`make stock-kernels` makes each test a job, and one-CPU guests take jobs by making a directory in a share. That needs no network, and balances itself. QEMU 7.2 had crashed guests with several emulated CPUs.
A guest's jobs run in a unit that is not delegated and holds a shell, so every test of limits also tests the request for a scope.

Its first run found [three more bugs](bugs/three-differences-of-older-kernels-and-cgroup-v2.md), and two tests that depended on a large machine. One passed only because the count of socket memory has 1 MiB of slack for each CPU.
The other needed just over its 30 s to see 100 torn flushes, so guests wait ten times as long for any condition.

The tests under memory pressure are slow on one CPU, where the loop that reclaims competes with the app: up to 460 s each. The slowest made 150 of its 4,000 steps in 53 s. Guests once ran only 1,000, and now run all.
A wrong guess: that a thread of low priority was holding Go's only processor. With four processors it was still unfinished after 8 minutes.

A dev cluster of three sites passed once on each kernel, and then failed on both when the host was busier: three nodes and three members of the catalog on one emulated CPU lost touch. The guests' tutorial now has two sites, and so one member.

## The run before 0.5.0

All 451 jobs ran on each kernel at f913e234, in twelve guests, in 43 minutes on a busy machine. **On each, 449 passed.** Six tests skipped themselves for want of Linux 6.2 or 6.17, and the list of skips now foresees them.

- **`operator tenants`** still expected a sleeping app to be gone, though it now dozes. It now demands the event of the app's stop, and then the doze. It passed on both kernels at 8d5db644.
- **`operator faults` fails on both, in two runs of two.** After a kill or a restart of the primary's node, one request got 503. No answer was wrong, and the later checks of the state passed.
  The next primary's app took 20 to 54 s to start, and a gateway waits 20. In the longest case its flusher twice failed to start within its 10 s. The job stops there, so its check after a reboot did not run.

It is likely the emulation, which has one CPU for three nodes. Without it, a first container takes 59 to 68 ms, against 53 to 57 at 0.4.0. That release's own job failed here too, even at its deploy, but on a far busier machine.
So a regression is not ruled out, and the test's limits are unchanged.
