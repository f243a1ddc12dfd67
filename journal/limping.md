# Nodes that limp

## The problem

A primary whose links lost 15% of their packets served 9% of its writes for 100 s, beside four healthy copies. Another led for nine minutes while its host withheld 9 to 23% of its
processors. Both answered heartbeats, so nothing replaced them.

The danger in any cure is thrash. A move restarts the app and may copy gigabytes, and it does nothing for an app that is slow or overloaded.

## What to measure

| Sign | Verdict |
|---|---|
| How long commits or requests take | Not built. Load and the app decide it as much as the machine, and an idle backup always looks better. |
| How late heartbeats are answered | Not built. A busy node is late too, so the primary would flee from its own load. |
| Steal time in `/proc/stat` | Not built. It grows only while the guest wants to run, some hypervisors do not report it, and the nodes of a development cluster share one count. |
| How late a timer wakes a thread, less that thread's wait for a processor | **Chosen.** Load within the machine is taken off, so an idle node and a busy one can be compared. It costs one thread, and 20 wake-ups a second. |
| Packets that TCP sent again, less those that arrived twice | **Chosen.** The kernel counts them anyway. Copies are left out, since they lose packets whenever they fill a link. |

A slow disk was [already noticed](../docs/reference/placement.md#a-member-that-is-unfit).

## The verdict

Each node judges itself, once a second, in `control/limp`. It asks its seven nearest peers for their figures only while its own are bad, so a healthy cluster sends nothing. Five rules guard against thrash.

1. **The trouble must last:** for three quarters of the seconds in a window of 5, 15 or 60 s. The milder it is, the longer the window.
2. **Most peers must have under a quarter as much.** One that does not answer counts as no better.
3. **The difference must be beyond chance.** An idle node sends 100 packets in 5 s, so at 5% loss everywhere it often loses one or none. A likelihood ratio of 20,000 is required.
4. **One bad link blames nobody.** A node leaves out its worst site, and its peers leave out the asker's.
5. **Trouble that follows the load moves it ever more rarely.** A primary may fill its own uplink. If a node's trouble began within a minute of a peer's last limping, and that peer has recovered, the node waits a minute.
   The next in such a chain waits ten, and the rest an hour. At first the node waited for ever. A soak that strikes one node after another then got no verdicts: a second, unrelated fault looks just the same.

The tests in `control/limp` simulate an hour each of 2, 5, 10 and 30% of both troubles everywhere, and no node limps.

## The remedy

This was the first remedy. It did harm on real hosts, and [was replaced](noisy-hosts.md). Stolen time is now counted too.

Every member of a limping node is unfit, so the mover replaces it as it does for a slow disk. That alone is too slow for a primary: members are polled every 5 s, and a handover waits for voters and a warm cache.
So the primary steps down at once to the nearest fit replica. If its site has another fit node, it first commits a plan to move there, which the next primary carries out. That costs a second pause,
but 8 GB cannot be copied within 10 s, and the site was chosen for a reason.

A node with a slow disk declines new members. A limping one does not, or one noisy machine of three would keep a service from becoming redundant. The first version therefore gave copies to nodes that limped too,
and the simulation showed three handovers and three copies for nothing. Now such a node is passed over unless the group is short of members.

## Results

`make bench-loss BENCHFLAGS='-state-mib 32 -lossy-rate 1000'`, with five sites 80 ms apart and 1,000 requests/s, on three cores of a busy machine, one run each:

| Fault at the primary | Another primary answers after | Writes' median before | From 10 s on |
|---|---|---|---|
| 15% loss | 5.3 s | 168 ms | 184 ms |
| Stalled for 70% of the time | 4.6 s | 174 ms | 172 ms |

The stalls are the control group freezer's. The probe has not been compared with a real hypervisor's steal time. A host that wakes an idle guest promptly, and only starves a busy one, will show less than it takes.
A processor that is merely slow is not noticed at all.
