# Noisy hosts

## The problem

On [two whole days](main-job.md#after-the-work-on-reads-writes-and-moves), hosts withheld up to 55% of their processors, for seconds or minutes. The [rule for limping](limping.md) made that worse.

- **It saw too little, too late.** `vmstat` had shown 32 to 58% stolen for over a minute when the probe said 11%. The guess that an idle guest shows no stolen time was wrong:
  one machine stayed at 43% for minutes after it had lost its only member.
- **It took a slow machine for a useless one.** A verdict removed Europe's only whole copy, and [sent the primary across an ocean and back](bugs/two-primaries-disagreed-about-a-voter.md).
- **Every commit waited for the one near voter,** however starved it was.
- **A dead copy was waited for a minute,** at its continent's peak.

## The design

Each node tells all others its strain. There are three remedies, and the dearer one is, the more evidence it needs.

| Remedy | Costs | Needs |
|---|---|---|
| Lend the vote to a witness at the same site | a few log entries | two bad seconds, and a calmer neighbour |
| Move the primary | a stop of writes, and the round trip from then on | a verdict, and a delay that exceeds that round trip |
| Replace the copy | gigabytes, and minutes | a verdict that has lasted as long as a copy takes |

The delay is taken as 40 ms × s/(1−s) for a strain s, and four times that at a primary. That is a rough fit to two points of the real days: a primary at the peak added about 30 ms at 17%, and 300 ms at 45%.
It overrates the delay of a service that is nearly idle. A later day showed that it overrates a busy one's too, so [flights and lent votes now need more](fleeing.md), and the simulation has other costs than those below.

## The simulation

`go run ./test/cmd/placesim -noisy -main-job -days 30` runs the real judge, surveyor, mover and planner on twelve machines. Its hosts add 160 ms × s², and eight times that at a primary, which is fitted to the same two points.
It has no permits, no partial copies, no cost for a change of voters, and no [strain that depends on load](stolen-time.md). So it compares policies, and predicts no score.

These days (`-seed 20001`) were first played once the design was fixed. "Starved" is the share of writes that met a machine with 25% or more withheld.

| `linearizable` / `session` | Mean, ms | Starved primary, % | Starved voter, % | Moves | Copies |
|---|---|---|---|---|---|
| Nodes measure nothing | 88.0 / 28.0 | 11.1 / 12.3 | 12.9 / 11.6 | 174 / 155 | 150 / 158 |
| The old remedy, imitated, with stolen time as its sign | 90.1 / 40.7 | 4.8 / 4.4 | 3.6 / 5.3 | 424 / 377 | 490 / 633 |
| **Now** | **67.5 / 23.5** | 2.3 / 2.6 | 3.7 / 4.1 | 277 / 272 | 163 / 166 |

So the better sign alone would have been worse than no rule at all. Over 1% of writes still meet a starved machine, so hosts like these still set the p99.
On 20 calm days, the planner's waits, moves and copies were the same as before.

What each choice gains by itself, at `linearizable`, from seed 1:

| | Mean, ms | Starved primary, % | Starved voter, % | Copies |
|---|---|---|---|---|
| The first draft | 75.5 | 5.1 | 6.7 | 205 |
| without lending votes | 76.9 | 4.5 | 18.0 | 205 |
| lending at 15 points over the neighbour, and not over twice the neighbour | 75.3 | 5.1 | 5.7 | 205 |
| replacing a copy after a copy's time, and not after a minute | 73.6 | 4.1 | 6.4 | 159 |
| without the patience for trouble that follows the load | 69.9 | 2.3 | 6.8 | 216 |

The last row was the surprise. With seven noisy peers, one has often just limped, so unrelated spells passed for a chain, and verdicts were put off for up to an hour.
Now a peer counts only if a primary fled from it. Replacements that began after a minute were often called off, having cost another region its second copy.

A last change, which those figures lack: a node is compared with its peers by the odds s/(1−s), as its delay is. Otherwise 20% stolen everywhere would hide a node that is stalled for 70%.

## Either machine of the near site

| Option | Verdict |
|---|---|
| A witness always has the near vote | Not built. Only a voter can be elected, so every failover would cross an ocean. |
| **The vote is lent while the copy is strained** | Chosen. It uses the changes of voters that a drain does. A failover meanwhile goes to a far copy, and the planner must bring it back. On the first day, a failover to a starved copy refused writes for 150 s. |
| Five voters: two at the primary's site, two at the near site, and one far | Not built, and probably the best. Any three span two sites, any site's loss leaves three, and no commit waits for one slow voter. Nothing has to be noticed. But memos, proofs, recoveries and the catalog's record all assume 2f+1 voters at different sites. |

In a development cluster at 300 requests/s, with `dev noise 45` at the near copy, its vote was gone after 4.0 and 2.6 s. It returned 50 and 45 s after the noise ended.

As in a drain, both machines vote for a round trip or two, and the loss of their whole site just then stops the service. Passing the vote by way of a third site would close that gap,
but would send every commit across an ocean for several round trips each time.

`TestServiceKeepsItsPromisesWhileVotesFleeFromStrain` draws strains at random amid all the other faults. 300 seeds broke no promise.

## How often a site has two voters

On 30 simulated days of half an hour (`-seed 40001`), a vote passed within a site 380 times at `linearizable` and 359 at `session`. With nodes that measure nothing, it passed 25 and 32 times.
On real processes on a crowded machine, with the near site 10 ms away, the demotion committed 15 to 99 ms after the promotion, in 17 passes. The promotion's own commit comes on top.
So the gap is open for up to about a thousandth of the time. Cutting off the site just after a promotion did stop the service, which went on when the site returned, and had lost nothing.

Noise that changed between the two machines every 5 to 40 s moved the vote six times in 150 s.

Not tried: where a far copy must first get a vote, as with a witness at a third site, the strained copy could give up its own then. That would close the gap on the way out, but not on the way back.

A primary that flees from a limping node passes over a near copy that has lent its vote. In one run it crossed an ocean, though that copy had been calm for 27 s.
Letting it flee to such a copy took the simulated mean at `linearizable` from 69.6 to 69.0 ms, so that was not built.

## A copy that is away

Dropping it after a few seconds would turn a cut-off of 20 s into 100 s without a copy. So it keeps its place, an idle copy makes room, and the replacement is called off if the node returns.
That begins once doing without has cost a copy's whole price, which at the simulated peak takes under 10 s. The price of a false alarm is the idle copy, whose blocks stay on its disk for a day.
On the reference day the cut-off of 20 s is such an alarm.

At `session` the first version still waited 62 s. Europe's sites are 10 ms apart and Asia's 30, so in network time Asia's second copy was worth more. But a second copy also takes
half of the reads off the primary's machine. That is now priced at 10 ms for each read, which is a guess.
