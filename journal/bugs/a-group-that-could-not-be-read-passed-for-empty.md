# A control group that could not be read passed for empty

**How it showed.** A node ran out of descriptors, and its member stalled for 30 s while another node took over. The node was waiting for an app to die that it had never signalled. Nothing was lost.

**Found by.** A tester of the core, who named the cause from the code.

**Cause.** Any failure to list a control group was taken to mean that it had gone.

**Fix.** Only a group that has gone counts as empty. A kill that finds no free descriptor tries again for as long as it may take, and then says why it failed.

**Cost.** None.

**Test.** `TestAGroupThatCannotBeReadDoesNotPassForEmpty`. A review repeated the tester's run on real processes. The member did not stall in four tries.
