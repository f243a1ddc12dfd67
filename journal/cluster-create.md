# Three machines in one command

**The problem.** From three fresh machines to HTTPS took four procedures of the manual: credentials with `scp`, two files of flags on each machine,
more flags with a rolling restart for HTTPS and DNS, and the same again for the archive. The target was one command, in under two minutes, that is safe to run again.

## Choices

These were argued, not measured.

**No record of progress.** A log of finished steps would be wrong as soon as a step took effect without its reply, or somebody wiped a machine.
So each run looks at the machines, and a pure function names the first thing that they lack (`setup/plan`). Creating, resuming, growing, upgrading and replacing a disk
are then one loop. Two facts cannot be seen on a machine, and so are stored:

- *Whether the cluster has ever run.* A founder's credentials say that an empty catalog is new. Given to a wiped machine later, they could hide the loss of the catalog.
  So `cluster/founding` exists until all three founders hold theirs, and nothing starts before it is removed. From then on a blank machine only ever gets an invitation.
- *Whether a unit has been restarted since its files changed.* Comparing times would trust clocks. A mark in `/run` is written before the change and removed after the restart,
  and a reboot does both. The worst that a failure costs is a second restart.

**The program is its own agent, in one ssh session for each machine.** Shell scripts for each step would have been a second copy of `join` and of the credentials' layout, and would log in
some ten times, each with a passphrase or a touch of a key. Go's ssh library would have ignored the user's configuration, jump hosts and known hosts.
The session's command is a constant. It writes the program to a file that it has already unlinked, and runs that, so `doctor` runs on a machine to which nothing has been added. Secrets go by standard input.

**`node.env` stays the operator's.** The first idea was a second file that the command owns, but the units of 0.4.0 would not read it, and clusters that were made by hand
would have gained HTTPS at their first upgrade. Flags are written once, and later only those that an option names are edited. A new machine copies a member's.

**A machine gets a new program just before its own restart.** With all installed first, a program that cannot start would be one crash away on every machine.

**A firewall is found before anything listens.** A refused connection shows that packets arrive, and a timeout that they do not. A firewall that answers with a reset passes,
and then shows as a cluster that is not ready. The ports for clients and DNS are not tried, since a firewall may rightly hide them from this machine.

**Three sites at least.** Growing a catalog from one member is a procedure of its own, and a cluster that had silently kept one would look redundant.

**The package is not shadowed.** `/usr/local/bin` comes first in systemd's search, so a copy there would make later `apt` upgrades do nothing. Such a machine is refused unless it has this very program.

## Trials

`make cluster-create`, one run of each part, on Debian 12 with Linux 6.1. Each guest had one **emulated** CPU, on four cores of a busy machine, so real machines should be faster.
None was timed: the guests did not boot under this machine's KVM.

| Three fresh guests | Seconds |
|---|---|
| Connect, and send 40 MiB to each | 19 |
| `doctor`, the network and the bucket | 5 |
| Install, and give credentials | 10 |
| Start, until the catalog takes deploys | 28 |
| **In all,** against a target of 120 | **62** |

An earlier run took 107 s, since its members started far apart and spent over 20 s disagreeing about which catalog they had founded. On real machines the floor is the upload:
three copies of 40 MiB take 20 s at 50 Mbit/s. The deploy that followed took 28 s, and its first request by HTTPS 2 s.

| Also | |
|---|---|
| Ten refusals | Each named its cause, and left no file on any machine. |
| Runs killed while they sent, installed, gave credentials, started and invited | The next run finished the cluster. |
| An upgrade of four nodes, killed at its first restart and run again | None of 111 writes by HTTPS failed. |
| A cluster that 0.4.0 made by hand | Upgraded with its flags kept, and `upgrade finish` passed. |
| A founder with an empty disk | **Failed in the part `failures`,** while seven guests shared the four cores: all nodes kept losing the catalog, and the member had not entered it in three minutes. The same steps by hand on three guests took 85 s, and the last write was there. |
| That part again, twice, mostly beside a full test run | Neither reached that step. The first refused three writes in its upgrade, and was stopped. In the second, a plain founding failed with the same signs and no empty disk: each founder began again once, the catalog then formed, and the guests were too starved to finish connecting to it in time. So starvation is enough to explain the first failure, but only a run on quiet cores can clear the step. |
| That part on five cores of its own, at 8e25ca3b | **It passed whole,** in 989 s. No write failed in the upgrade, the founder with an empty disk was back after 138 s, and the last write was there. |

The model cuts a run short at every write of six kinds of run, and then at random. Five changes to the plan each made it fail: upgrading before adding, starting before the founding ends,
changing before examining, restarting together, and restarting without settling.

## Wrong guesses

- The plan compares `node.env` as text. With variables for the archive, its lines changed places at the second look, and every founder was installed twice. The model had only demanded an end,
  and now demands that one installation is enough.
- The cluster was allowed to settle once, before an installation and its restart. An installation then took 100 s on a starved guest, so it now settles again.

## Not done

A founder that lost its disk returns as no signer, and the command only says so. It does not replace a catalog member by a machine of another name or address, and takes no certificates of your own.
The program travels from the operator to each machine, not between them. No public authority, hosted bucket, Mac, arm64 machine or real NAT has been tried.
