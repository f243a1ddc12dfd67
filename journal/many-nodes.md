# Seventy nodes on one kernel

## The problem

A tracepoint takes 64 programs of the kind that reads its record. Each node attached four of those, to learn [which connections a killing has closed](bugs/a-killed-workers-answer-looked-whole.md).
So a machine ran about 60 nodes, and the suite had to count them. Two of the four were on the calls `exit` and `exit_group`. While any program is on a system call's tracepoint, every system call of the machine takes the kernel's slow path.
And every node judged every connection that closed anywhere on the machine, with about a hundred look-ups.

## The design

With BTF, no program is of that kind now.

| It needs | From the record | Now |
|---|---|---|
| A new thread's ID | `task_newtask` | `task_struct.pid` |
| Whether a thread asked to end | the two system calls | its status at `sched_process_exit`: the process's if that is ending as a whole, and else its own |
| A socket's ports | one program, which left them in a table for a second | `sock_common`, in the one program |

Only a program whose licence is compatible with the GPL may read those structures, so these declare "Dual BSD/GPL", as the write log's do. The offsets come from the small reader of BTF that already found the tracepoints.
A socket of a control group that is not this node's costs its program two look-ups.

The status differs from the calls in three cases. The threads that an `exec` ends are no longer marked as killed, and then cleared. A last thread that calls `exit` counts as its process exiting.
And a process that is killed as it calls `exit_group` counts as what its parent is told.

| Not built | Why not |
|---|---|
| A raw program on `sys_enter` | It would run at every system call, for each node. |
| One set of programs for all of a machine's nodes | Nodes of two releases would have to agree on its tables, and one node's end would have to leave it to the others. |

A kernel without BTF keeps the old programs, and their limit.

## Checked

The 43 tests of `container` on killings and connections' ends pass on Debian's 6.1 and 6.12, but for two that need 6.3 (`ONLY=... make stock-kernels`).
`TestWithBTFNoProgramTakesOneOfATracepointsPlaces` fails with the old programs. What the system calls gain was not timed.
