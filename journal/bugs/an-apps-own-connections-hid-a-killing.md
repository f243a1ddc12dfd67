# An app's own connections hid a worker's killing

**How it showed.** An answer without a length was silent while its container opened some 4,000 further connections, and kept them open. A killed worker's answer then passed for whole, and a killed helper spoilt a whole one.

**Found by.** The developer who fixed [the same for other containers' load](load-hid-a-killing.md).

**Cause.** A connection's last reader and writer were kept in a table of 4,096 entries, which forgets the oldest. Its closer then stood in for them.

**Fix.** The kernel keeps them in the socket itself, which has no bound. Only a program that is typed by the kernel's BTF can reach that storage, and without the GPL as its licence it cannot read the socket's ports.
So an untyped program leaves the ports in the container's table as the connection ends, and a typed one, which was attached later and so runs next, takes them out and judges.
Open connections no longer take room in that table, so they cannot push out the note of a killing either.

**Cost.** A ninth program, and a small allocation in the kernel for each TCP socket that a container uses. Neither has been measured. A node reads the kernel's BTF, of some 6 MB, as it starts.

**What remains.** If a kernel has no BTF, or refuses the typed programs, the node uses the table as before, and `driftwell doctor` warns. The typed programs have been run only on Linux 7.3.
By our reading, older kernels push entries out sooner on a machine with 32 processors or more.
To doubt every answer whose users are unknown would refuse a busy app's whole ones. A larger table only moves the bound, and every container would pay for it.

**Tests.** `TestAWorkerThatIsKilledCountsAmidThousandsOfItsContainersOpenConnections`, `TestWithoutBTFAWorkersKillingCountsAndAHelpersDoesNot`. Expected to fail: `TestAWorkerThatIsKilledCountsAmidThousandsOfConnectionsWithoutBTF`.
