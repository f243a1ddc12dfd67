# A service of 64 GB

**Question.** Nothing larger than 8 GiB had been run. Does a state of 64 GB survive a failover and a move, and what do they cost?

`make bench-large BENCHFLAGS='-second-disk /mnt/tmpfs'`, once, on a 32-core virtual machine with 125 GB of memory that held all three nodes and the clients.
It had disk for one copy, so the second was in memory. The state was 64.4 GB: Quaystall's database of 8 GiB, and 52 GiB of random files that the app never opens,
because seeding a database of that size takes half an hour. The links were 10 ms and 10 Gbit/s, and the load 6,000 requests a second at `session`.

**Every promise held in both, and `verify` found the copies identical.**

| | |
|---|---|
| Import; the first copy | 6 min 15 s; 83 s |
| Power loss of the primary: writes stop | 446 ms |
| afterwards | **190 to 900 writes a second for the 19 s that were watched, and 5,361 writes never answered** |
| Move to the lost node, with an empty disk: copy; the whole move | 86 s; 91 s |
| the longest stop of writes in all that time | **801 ms**, with none unanswered |
| Memory of the primary's node | 3.5 to 3.7 GB |
| `verify` | 2 min 48 s |

- **The failover went from one cold primary to another.** The first made only 110 cuts in its 15 s, so its standby had learnt of only 77 MiB. After an import the primary cached the first blocks of the
  state, up to a third of memory, and those were all of the files that the app never opens. That room now goes to the files that it does open. **The run has not been repeated since,**
  so that this was the whole cause is a guess. A database that is itself larger than memory will still start cold.
- The 801 ms was not placed in time, and may not be the handover's: by the events, the new primary's app was ready 54 ms after that began.
  Twelve seconds later the new primary refused 690 attempts over 5 s, and named its disk, which had just taken the 64 GB.
