# An app's own connections hid a worker's killing

**How it showed.** An answer without a length was silent while its container opened some 4,000 further connections, and kept them open. A killed worker's answer then passed for whole, and a killed helper spoilt a whole one.

**Found by.** The developer who fixed [the same for other containers' load](load-hid-a-killing.md).

**Cause.** A connection's last reader and writer were kept in a table of 4,096 entries, which forgets the oldest. Its closer then stood in for them.

**Fix.** The kernel keeps them in the socket itself, which has no bound. Only a program that is typed by the kernel's BTF can reach that storage, and without the GPL as its licence it cannot read the socket's ports.
So an untyped program leaves the ports in the container's table as the connection ends, and a typed one, which was attached later and so runs next, takes them out and judges.
Open connections no longer take room in that table, so they cannot push out the note of a killing either.

**Cost.** A ninth program, and a small allocation in the kernel for each TCP socket that a container uses. Neither has been measured. A node reads the kernel's BTF, of some 6 MB, as it starts.

**Without BTF.** If a kernel has no BTF, or refuses the typed programs, the node uses the table as before, and `driftwell doctor` warns. The typed programs have been run only on Linux 7.3.
A killing was then still missed. But the app has read every request that it answers, so a connection with no known reader is one that the table has forgotten. Its answer is now doubted.
By our reading, older kernels push entries out sooner on a machine with many processors, each of which holds on to 128 free ones. So such a node's tables are larger by that much. No older kernel was tried.

**What remains.** On such a kernel a whole answer without a length is taken for cut short, if the app opens some 4,000 lasting connections while it runs. So is one whose read the kernel failed to note. That is the cost of not believing the others.
A larger table only moves the bound. By reading, a connection that is forgotten and then read again has lost only its last writer, for which the reader stands in, as before Linux 6.3.

**Tried.** For a forgotten connection we went by the processes that a search of `/proc` had found to hold it. The expected failure still failed. With two seconds for that search, the whole
answer was still doubted, since the killed helper was its only holder by then. And a killed worker's answer passed for whole, since its wrapper held the connection too. It was not kept.

**Tests.** `TestAWorkerThatIsKilledCountsAmidThousandsOfItsContainersOpenConnections`, `TestWithoutBTFAWorkersKillingCountsAndAHelpersDoesNot`, `TestAWorkerThatIsKilledCountsAmidThousandsOfConnectionsWithoutBTF`.
Expected to fail: `TestAWholeAnswerIsNotDoubtedAmidThousandsOfConnectionsWithoutBTF`.
