# A copy that answers reads before it is whole

**It would win, and it is not built.** This page has the experiment, and what building it would take.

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
| Today: no reads until the copy is whole | 0 | 0 | 0 | 0 | 83 |
| None: in the file's order | 65% | 71% | 83% | 85% | 21 |
| Those written lately (53 MB) | 65% | 71% | 83% | 85% | 21 |
| The same, and each page that a read missed | 69% | 82% | 95% | 97% | 13 |
| Those written or read lately at the source (66 MB) | 92% | 94% | 98% | 99% | 8 |
| The same, kept up, and each page that a read missed | 96% | 98% | 100% | 100% | 7 |

Any of these takes the slow reads from 0.9% of the day to under 0.25%. The guess that recently written blocks are the ones to send first was wrong: the log brings those anyway.

## Why it is not built

The reads are the easy half. A session read needs a recent version, so the partial copy has to follow the log, whose entries are differences from older blocks.
**At 10 s, two writes in three change a page that the copy lacks,** about 1,000 pages a second, and at 20 s almost one in three. The model grants those at once. In truth each is
235 ms away, and entries apply in order, so they must be fetched far ahead and at exactly the version that the copy began from. That needs:

- a source that pins one version for the whole copy, which [was avoided](copies.md) for its cost in disk, and a fresh start if that source is lost;
- a volume that can lack a block, and takes no checkpoint until it lacks none (I4);
- a mount that can give a read up without failing the app;
- a state of the member in which it follows and answers, but neither votes nor counts as a copy (I7, I10), and that state in the simulation.

## The cheaper ways

| | Gain | |
|---|---|---|
| Telling gateways when a copy is nearly whole | 0 to 4 s, which is how long they avoid a member that has refused a read | Built. Its gain is reckoned, and has not been measured. |
| A third copy at once, if it is a region's first | A whole copy's time, on days with three regions besides the first | Built ([placement.md](placement.md#exchanging-copies)). The reference day has two. |
| An earlier start | At most 3 s, since the first copy begins at 4 s | Not built. |
| The two copies from different sources | Side by side from Seoul they took 78 and 85 s on one day, and 85 and 104 s on another, against 76 to 78 s alone. So 0 to 9 s for the first. | Not built. The only other source is the primary, at its peak. |
| Each copy from two sources at once | Up to 39 s, since each pair of sites has its own link | Not built, for the same reason. Early rounds accept blocks of any version, so it is a small change to `transfer`, but a permit names one source. |
