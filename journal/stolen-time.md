# Stolen time and load

## The problem

On a real day with [the rules for noisy hosts](noisy-hosts.md), the primary moved to a machine that looked calm, fled across an ocean 14 s later, and came back after 35 s more.
A host can steal only time that its guest asks for, so an idle machine looks calm on any host. The simulation's hosts took the same from every machine, and so hid this.

## What real machines do

The data are `vmstat` every 10 s, on 31 shared machines, over two days of 30 minutes and half of a third.

| Processors used, % | 0–3 | 3–6 | 6–10 | 10–15 | 15–20 | 20–30 | 30–45 | over 45 |
|---|---|---|---|---|---|---|---|---|
| Mean stolen, % | 0.8 | 2.7 | 7.0 | 5.6 | 8.2 | 11.2 | 9.4 | 7.3 |

- **Stolen time grows with load up to about a fifth of the machine, and no further.** A backup is nearly there, so the blind spot is the machine that has no copy yet.
  The fall at the right may only show that a starved machine cannot use much, and that primaries left such machines.
- **A host's character lasts a few minutes.** Stolen time correlates with itself at 0.7 to 0.9 after 10 s, 0.3 to 0.6 after a minute, 0.1 to 0.2 after five, and under 0.1 after ten.
- **A burst fades within a minute.** Of 107 rises to 20% or more, the mean was 26% at first, 16% after 30 s, and 13% after a minute.

The next table has each measure's correlation with the time stolen from one to eight minutes later, while the machine had work. The samples overlap and come from 28 machines, so small differences mean nothing.

| Half-life of the average | 15 s | 1 min | 2 min | 5 min | 10 min |
|---|---|---|---|---|---|
| Stolen, as a share of all time | 0.26 | 0.26 | 0.23 | 0.13 | 0.06 |
| as a share of the time asked for | 0.38 | 0.40 | 0.38 | 0.33 | 0.30 |
| **scaled up to a machine that asks for a third of its time** | 0.37 | **0.42** | 0.40 | 0.33 | 0.29 |

The last row is `Health.Forecast`. It also has the right size: idle machines lost 3%, were forecast to lose 11%, and lost 11.6% with work. But it explains under a fifth of the variance.
From a backup to the same machine at the peak, its correlation is only 0.30. The guess that a memory of ten minutes would find the bad hosts was wrong.

## The design

There is no new remedy. Wherever a node is considered for work, it is judged by the greater of its recent strain and its forecast. A forecast alone never makes work leave a node.

`go run ./test/cmd/placesim -noisy -by-load -main-job -days 30` has hosts that are fitted to the figures above. The real traces were replayed too, each on a random machine, after dividing out the load that it had.
Both use one curve of stolen time against load for all machines, which flatters the forecast.

Each cell has the drawn hosts and then the replayed ones. These 100 days, from seed 30001, were first played once the rules were chosen. Half are at each level of reads.

| | Mean, ms | Starved primary, % | Moves | of them, within a minute of the last | Copies |
|---|---|---|---|---|---|
| Before | 45.9 / 49.5 | 1.44 / 3.18 | 979 / 1,050 | 249 / 307 | 530 / 551 |
| **Now** | 45.7 / 48.9 | 1.25 / 3.04 | 890 / 957 | 194 / 250 | 520 / 534 |

So a fifth of the bounces go, and waits barely change. On the 40 days from seed 1 that chose the rules, the gain looked larger:

| Each by itself | Mean, ms | Starved primary, % | Moves | Kept |
|---|---|---|---|---|
| Before | 46.4 / 49.2 | 1.80 / 3.38 | 366 / 392 | |
| The forecast chooses a site's machine for a copy | 45.9 / 48.4 | 1.48 / 3.09 | 356 / 400 | yes |
| It counts in choosing the site | 45.9 / 48.7 | 1.62 / 3.30 | 374 / 404 | yes |
| It counts against a move's target | 46.5 / 49.1 | 1.56 / 3.19 | 348 / 376 | yes |
| It counts against a refuge | 46.5 / 49.2 | 1.91 / 3.42 | 349 / 368 | yes |
| Those four together, and for a replacement's node | 45.6 / 48.0 | 1.41 / 2.71 | 317 / 347 | |
| A limping primary expects its burst to fade | 46.8 / 49.9 | 2.17 / 4.16 | 318 / 344 | no |

## What was rejected

The commit "placement: try rules for stolen time side by side" has the program that compared these, and all of them but the first.

- **A flight must save 20 ms,** and not just anything. On 80 days, that ended 30% of the remaining bounces, but 16 to 24% more writes met a starved primary, and the mean rose.
  Counting the round trip 1.5 or 2 times did much the same. The simulation charges a move only for its stop, so look at this again if real moves cost much more.
- **Exchange a copy whose forecast is 12% or more, before its region gets busy.** It gained nothing. A copy of 8 GB takes over two minutes, which is about as long as the difference lasts.
- **Let the primary's own forecast drive it away.** Starved writes fell by a further 7 to 9%, for 2 to 3% more moves. But it would also move quiet services, which never meet the strain that is forecast.
- **Lend votes by the forecast.** 35 to 42% fewer votes passed, and 45 to 63% more writes waited for a starved voter.
- **Return a lent vote later,** by the forecast or by doubling the memory of strain. About 12% fewer votes passed, and waits were the same. But a failover goes far for as long as the vote is lent.

## What it does not cure

It would probably not have prevented the bounce that prompted it. Just before that move, the records give the target a forecast of 8%, and its idle neighbour 9%. The burst that followed took 37%.
No measure that was tried foresees such a burst. The forecast has not yet run on real hosts.
