# One account of the disk

**Problem.** The code that refused a write and the code that looked for a better node each had its own idea of a full disk. In the range between them a service stopped for good,
[at its primary](bugs/a-nearly-full-primary-never-hands-over.md) or [at a replica](bugs/a-full-replica-is-not-replaced-by-a-spare-node.md). They also measured the state differently: one counted room that was only allocated, and the other the ledger.

**Decision.** `diskspace.Room` says what each class of use may still take. The reconciler admits each write by it, and judges nodes by it, with one size of the state.
Every refusal names a disk to leave: `Budget.Wanted` for the primary's own, and `Growth.Outgrown` for a replica's. `CanLead` keeps a margin above both, so that no primary is handed back.
A seeded test runs writes, deletions and a queue on three unequal disks, and checks that after each refusal. It models the disks and the move, and runs the real account.

| Not chosen, by reasoning | Why |
|---|---|
| Mark an outgrown copy as unfit | An unfit member gives its vote to any witness, even if no node can take its copy. A plan to drop it is made only if there is room, and outlasts a failover. |
| Move for any refused body | A client could move a primary by announcing a huge upload. Bodies of up to 32 MiB count. |
| Stop the operator's queues and images before the node's largest service | One service that had grown to its line would then stop every neighbour's deploys and queued writes. |

**Left.** A queue can therefore take the room of a neighbour with over 512 MiB of state, whose primary then moves if it can.
A primary stays, and refuses writes, if the best other node has room but not the margin. The queue, the spool and the image store still ask the disk themselves, against this package's reserves.
