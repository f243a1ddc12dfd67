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
