# A witness with a full disk counted towards redundancy

**How it showed.** `status` called a witness with 20 MiB free unfit, and the service redundant. The backup was turned off. After three writes of 1 MiB the witness left, and the service stopped.

**Found by.** An independent test of the core at 6258d9af.

**Cause.** The count of working voters did not ask whether they were fit.

**Fix.** A member that is unfit for its disk, or because it keeps failing, is no working voter in `status`. The metric leaves out an unfit witness.

**Cost.** `nodes --wait` waits for such a disk. As before, a member says that it is unfit only once its disk has been full for a minute.

**Tests.** `TestAServiceIsNotRedundantWhileItsWitnessHasAFullDisk`.
