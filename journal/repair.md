# Repair, pacing and dropped copies

## Steps, not procedures

`mover.Next` looks at the group and the plan and names one step. It keeps nothing, so there is no half-done procedure
for a new primary to recover, and "the plan survives whoever began it" needed no code of its own. The first run of the
whole matrix (`make moves`: 6 phases, 5 victims, 3 faults) passed 90 of 90, as did 100 handovers in a row.

## How soon to replace a voter

The first rule was 10 s for any voter. But when the lost voter was the only near one, every write crosses an ocean for
those 10 s, and a witness costs almost nothing. So it is 1 s if no f other voters are within twice its round trip.

**A wrong first version** measured that against the voters as they stood. Once the replacement had its vote there was a
near voter again, the lost one was back within its 10 s, and the replacement was demoted, for ever. The mover's test
caught it before it ran anywhere. A lost voter now also has only 1 s while there is a voter too many.

A node can be up while its member will not run, as on a full disk. It would be added, found silent, removed and added
again every 3 s (seen by reading, not in a run), so it is passed over for a minute.

## Pacing a copy

A copy keeps 48 MiB in flight, twice what 1 Gbit/s and 200 ms hold. On a link with one queue the other half waits in it,
in front of every commit. Nobody knows a link's rate, so `transfer/pace` sizes a window by the heartbeats' round trip.

`go test ./internal/state/transfer/pace -v` runs 70 s on a virtual clock, over **a model** of a first-in, first-out link:

| Link | Used | Other traffic queued, p98 | At worst |
|---|---|---|---|
| 1 Gbit/s, 200 ms | 97% | 8.7 ms | 100 ms, once, as the window first finds the limit |
| 1 Gbit/s, 20 ms | 98% | 5.2 ms | 13 ms |
| 400 Mbit/s, 100 ms | 96% | 9.5 ms | 42 ms |

What went wrong on the way:

- A fixed tolerance of 4 ms used 75% of the slower link, where one 256 KiB answer takes 5 ms by itself.
- The first version took any delay for its own doing. On a machine with a load average of 90, a copy of 1 GiB took 135 s.
  It now regains its window after one calm step, and takes a delay that outlasts three cuts of the window for the link's
  new round trip. In the model, a 50 ms stall every 5 s leaves it 69% of the link, and a longer route 81%.
- That was not enough where the delays never let up: on a starved machine, copies still ran at 8 MB/s. There is now a
  floor of 25 MB/s, so a link slower than that is not protected.

The development cluster's links queue each flow apart, so there the pacer only costs its start: 1 GiB took 12.2 s, where
the link needs 8.6 s.

### A rate in place of a window

On separate, busy machines that pacer took 61 s over 2 GiB. Each bit of noise cost it a few per cent that it won back only slowly,
down to its floor. The second design (52f5e30 to 0d14276) sets a rate, and after a delay goes back to the best rate at which bytes
have lately arrived, which no noise can lower for long. In the model:

| Share of the link used | Window | Rate |
|---|---|---|
| 1 Gbit/s, 200 ms, quiet; other traffic queued at p98 | 97%; 8.7 ms | 98%; 6.9 ms |
| a 50 ms stall every 5 s | 69% | 98% |
| a longer route | 81% | 98% |
| random delays of 8 ms on average | | 93 to 99% |

Between machines 230 to 235 ms apart, on a link that eight bare TCP connections fill to 122 MB/s:

| | Against the link's time |
|---|---|
| Window, 2 GiB, under load | 3.6× |
| No pacer, 2 GiB, idle | It held about 96 MB/s, and broke off once. |
| Rate, first version, 8 GiB, under load | 1.31× |
| Rate, as kept, 8 GiB, idle and under load | 1.17× and 1.23× |

What the model had lacked was **loss**. That link drops packets before it has queued 30 ms of them, and a lost packet holds up its
connection for a round trip. So the bytes allowed on their way must cover two round trips, or the link idles. And arrivals under
loss come in bursts and gaps, which early versions took for a faster or a slower link: they asked for 229 MB/s, or
settled at 99. The pacer still overshoots once, for two or three seconds, as it first finds the limit.

### Heeding loss

A flash crowd whose primary lost power during the copy left thousands of requests unanswered. The copy's source had become the primary, so the answers to Paris
shared its link. Sampling the sockets showed the copy losing 1 to 20% of its bytes, which BBR ignores. The connection for calls uses CUBIC, and its window fell to
five packets, or 1.5 MB/s where the answers needed 2.9. Heartbeats saw too little delay for the pacer to yield. Worse, the replies to abandoned attempts kept their
place in that connection's backlog, so once it was longer than the clients' patience it carried almost nothing else.

`-bench FlashCrowd/linearizable -crowd-fault 30s -length 40s -cluster …` at 8 GiB on separate machines, one run each:

| | Unanswered | The copy |
|---|---|---|
| At first | 30,413, over 58 s | 93 s |
| A reply leaves the backlog when its call is cancelled | 6,350, over 7 s, all held back by the generator's limit of 13,333 in flight | 89 s |
| Also, the copy's rate falls by 30% when other traffic from its source loses a packet | **0** | 124 s |
| The same with 20%, as kept | 7 writes at the lost site, in the second of the fault | 107 s |

The last run was an easier one. The planner began the copy before the crowd came, and the power was cut 8 s before it too. The crowd's answers did share the link with the copy for 74 s.
In the others the primary reached the crowd 8.4, 7.4 and 7.0 s after the copy's end, and in that one after 8 s.

The copy's own losses are not the signal, or a link that loses packets at random would hold every copy to the least rate. A copy that shares its link with little
but heartbeats still yields now and then. Most losses at the lower rates came from bursts after a stall, so pacing at the sender might give that time back.

### Two copies that took 140 and 180 s

In one day at 8 GiB, New York and Paris both began to copy from the replica in Seoul. Ten seconds later Tokyo limped and handed over to Seoul, so both copies changed to Tokyo.
That became the primary again after 74 s, and they stayed, having no source left to try. They averaged 62 and 48 MB/s from it. Later a copy from a replica across the Atlantic took 88 s.

| Suspect | |
|---|---|
| The change of source | It cost under 10 s, since what had arrived was reused. |
| The source's CPU | Sending blocks and feeding partial copies took 0.14 cores. |
| Its host's stalls, taken for a queue | A wrong guess, as far as the pacer's simulation shows. With a quarter of the first 30 s withheld, in stalls of 5 to 60 ms, a copy still used 78% of the link or more. |
| Yielding to losses | Likely, and not proved. Simulated at 200 ms, a loss every 10 s leaves a copy 91% of the link, one every 5 s 49%, and one a second 22%. |

The `copied` event now counts both kinds of slowdown, so the next day will tell. The rule is unchanged. It was made when calls used CUBIC, and may be too cautious with BBR,
but only separate machines can show what a bolder one costs the calls. Going back to Seoul was rejected: a change of source ends the partial copy, and its reads cross the ocean for 10 s.

### Priority on the disk

A copy's reads and writes could be given the idle class with `ioprio_set`. A small script synced 8 KiB every 4 ms, as the log does, beside 120 MB/s of either, on a
virtual disk under `mq-deadline`. These are its p99s in ms:

| | Alone | Beside reads | in the idle class | Beside writes | in the idle class |
|---|---|---|---|---|---|
| The disk as it is, two runs | 0.7, 0.8 | 0.7, 0.7 | 0.8, 0.7 | 1.5, 1.6 | 1.7, 1.6 |
| Limited to 100 MiB/s | 1.0, 1.0 | 1.2, 1.1 | 1.1, 1.0 | 71, 103 | 102 |

The class changes nothing there, since the queue is behind the device, so it was not built. It may help on a local disk that the kernel schedules. A disk that is slower than
the copy does delay the logs on the receiving node, and nothing paces a copy by that.

## Room

A node reports one figure: its free space, plus its dropped copies, plus whatever it has of this service already. The
same test, 1.25 times the state and a reserve, then refuses a move beforehand and abandons one halfway, and needs no
memory of what the copy has done. The copy itself stops above the level at which the node refuses writes, because the
target may be a voting witness, and other services share its log.

## Dropped copies

A dropped volume is renamed into `spares/`, where nothing looks for a volume. When the service returns it is marked as
untrusted and renamed back, and the [copy](copies.md) treats it like a damaged one. Opening it and catching up from the
log would be cheaper still, but then a copy that the group has written off could be taken for one that counts (I7).
