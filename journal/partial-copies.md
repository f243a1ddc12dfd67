# A copy that answers reads before it is whole

A crowd's session reads are near after 13 or 14 s at 8 GiB, where they waited about 85 s. Writes still wait for the full copy.

## The problem

On the reference day a new service has no copy outside Asia for 84 s or more. Europe sends 0.9% of its day's reads in that time, and they wait 215 ms
too long. So its p99 is on an edge: 218 ms if a few more are slow for any reason, and about 100 ms if not.

## The experiment

It is a model driven by a trace, and not a running system. SQLite ran Quaystall's schema and statements on the 1.95 million bookings of an 8 GiB market, for 85 s of
the main job's peak with its skewed keys. Its cache was emptied before each request, and every page that it read or wrote was logged. The permits' scans, which no request of
the job touches, were left out, and the other pages were taken to lie evenly among them. The copy begins at 4.5 s and takes 78 s, as real ones did.
The scripts are in the commit "journal: the scripts of the experiment with partial copies". A page that the log has rewritten counts as present. A read needs 14 pages, and is sent elsewhere if one is missing.

| Which pages go first | Europe's reads answered at 10 s | 20 s | 40 s | 60 s | As seconds without a copy |
|---|---|---|---|---|---|
| No reads until the copy is whole | 0 | 0 | 0 | 0 | 83 |
| None: in the file's order | 65% | 71% | 83% | 85% | 21 |
| Those written lately (53 MB) | 65% | 71% | 83% | 85% | 21 |
| The same, and each page that a read missed | 69% | 82% | 95% | 97% | 13 |
| Those written or read lately at the source (66 MB) | 92% | 94% | 98% | 99% | 8 |
| The same, kept up, and each page that a read missed | 96% | 98% | 100% | 100% | 7 |

Any of these takes the slow reads from 0.9% of the day to under 0.25%. The guess that recently written blocks are the ones to send first was wrong: the log brings those anyway.

That model let a read that lacks a page vanish. In truth nobody knows what a read needs until it runs. It then waits an ocean inside the app, and a live
reader cannot move until it ends. A second model counted that: with the best order above, a crowd's reader was stuck until 80 s. Sending the blocks that
compress next ended the stalls at 14 s, because only 436 MB of the 8 GiB are not scans.

## The design

A session read needs a recent version, so the partial copy has to follow the log, whose entries are differences from older blocks.
At 10 s, two writes in three change a page that the copy lacks, and each such page is 235 ms away.

| Question | Chosen | Not chosen |
|---|---|---|
| Which version is an absent block of? | The source pins one version. A block that no cut has written since still has that version's bytes, so blocks may come on any stream, in any order. The source gives up if the pin costs it too much disk. | One ordered stream, with each block read at the version that the stream has reached. It pins nothing for long, but all the likely blocks would share one connection with the log, and the source would pin every version that waits in it. |
| How does decoding get its older blocks? | The source sends them ahead of each entry. A delta's addresses do not depend on the bytes that it copies, so decoding it against zeros lists them. | Asking for them, which adds an ocean to the lag. |
| Does the partial copy become the full one? | No. The transfer goes on beside it as before, and takes its blocks as it would an early round's, to be compared by SHA-256. So the group, the lifecycle and the simulation need no new state. | Filling it in place. That would save a manifest and the last round's comparison, but every saved write would rest on new code. |
| What happens to a read that lacks a block? | It is refused at that moment, and so is every read until the block has come. The app goes on with it, which fetches what it lacked. | Waiting, with duplicates from the gateways until few reads wait. That needs a threshold, and an app whose source is lost would answer from a failed read. |

## What it gains

`make bench-near-reads` brings Europe's peak at once to a service that has copies only in Asia. A read is near if Europe answered it within 100 ms.
Every answer was checked.

| | The copy starts | The partial copy opens | 90% of reads are near | Near from then on | The copy is whole |
|---|---|---|---|---|---|
| 8 GiB, 1 Gbit/s, full load, 32 quiet cores, two runs of 28 s | 3.8, 4.1 s | 13.6, 12.2 s, after 360 MB | **14, 13 s** | 99.1%, 99.6% | not reached; about 85 s on earlier days |
| 768 MiB, 230 Mbit/s, a tenth of the load, 4 shared cores | 5.3 s | 13.4 s, after 36 MB | 14 s | 98.7% | 41.0 s, in 33.8 |
| The same, as if nothing compressed | 4.2 s | 10.9 s, and answered almost nothing | 40 s | 99.6% | 39.0 s, in 33.1 |
| That again, with no partial copy | 5.0 s | | 43 s | 97.6% | 38.9 s, in 32.2 |

The last three rows are one run each. The last two used builds in which no block is taken for compressible and none is compressed on the wire, and not an
encrypted app. Their reads' median was 232 ms in both, and their p99 275 and 273 ms. A third run at 8 GiB also had to make the seed, and was stopped at 190 s with no result.
The source's machine had memory for all of the state. One that must search its copy on disk will take as long as reading it does.

Of the 13 s, the planner takes 4. The image and the full copy's manifest take 3 more, because the partial copy starts only when that manifest has shown how much is missing.

## What failed

| Attempt | Outcome |
|---|---|
| Calling a block compressible at six standard deviations from random | A scan's page has a header and some padding, and enough of them passed to fill the whole allowance: 215 MB in place of 128. The limit is now seven bits of entropy in a byte. |
| Sharing the pace equally with the full copy | The partial copy got about a quarter of the link, and opened 2 s before the full one. It now goes first. |
| Sending recent blocks up to an eighth of the state | 128 MB, and 10.8 s in place of 5.0. The likely cause is that blocks count as read when the kernel has only read ahead. They now get 1/64. |
| A feed on the same connections as the bulk | It lagged some 200 ms, so 13% of reads were far or slow, and at 10 Mbit/s it never opened. It now has a connection of its own. |

A partial copy's mounts have no readahead, which would wait for scans that no read needs. That was reasoned, and not measured.

## The cheaper ways

| | Gain | |
|---|---|---|
| Telling gateways when a copy is nearly whole | 0 to 4 s, which is how long they avoid a member that has refused a read | Built. Its gain is reckoned, and has not been measured. |
| A third copy at once, if it is a region's first | A whole copy's time, on days with three regions besides the first | Built ([placement.md](placement.md#exchanging-copies)). The reference day has two. |
| An earlier start | At most 3 s, since the first copy begins at 4 s | Not built. |
| The two copies from different sources | Side by side from Seoul they took 78 and 85 s on one day, and 85 and 104 s on another, against 76 to 78 s alone. So 0 to 9 s for the first. | Not built. The only other source is the primary, at its peak. |
| Each copy from two sources at once | Up to 39 s, since each pair of sites has its own link | Not built, for the same reason. Early rounds accept blocks of any version, so it is a small change to `transfer`, but a permit names one source. |
