# Checks that could not fail

An independent reading of [the check of promises](../test/promises/README.md) at 60fc4d91 found scenarios that were weaker than
their promises. Most now demand more. A check counts as proved only once it has been seen to fail.

| Check | It now also demands | Seen to fail with |
|---|---|---|
| `undo*` | Every write before a time amid writes, within half a second of a power cut. The release of that time. All the rules, for reads too. That the restore can be undone. | a build that restores to 300 ms earlier |
| `leases` | Reads that leases have confirmed, and none while the second machine is paused. Each machine is paused alone, under a read every 25 ms. | a build that needs no second machine |
| `swing`, `swing-slow` | That the primary follows demand. Dropped copies count as churn. | a planner that takes no step |
| Deploys that bind every node | Exit 4 with the node's name, and the check itself after a deploy that has succeeded. | a build that exits 1, and [a real bug](bugs/a-cut-off-node-had-the-last-word-on-a-deploy.md) |
| The rules | A replay's fields, a cause for each queued write that ends, and the latest time for a job after an outage. | planted breaches |
| `storm-log-*` | That the write log carried calls. Any run fails if a node finds that log wrong. | not tried |
| `early-start-cached`, `private-fork`, `instances`, `vote-passes`, `overload`, `rolling-restart`, `large-bodies`, `browser-sessions`, `secrets` | Harder cases, or tighter bounds. | not tried |

## What was learnt

- **The app hardly used the write log.** It opened its file for each write, and that log takes only files that stay open.
  So a whole run under `--write-log compare` says little of it. `KEEP_OPEN` mends that for three storms.
- **A build whose leases never ran out gave no stale read** in `leases`. Probably its primary had resigned before another served.
  The check cannot stop a boot clock, which a node reads by a raw system call, so it has no control with stopped clocks.
- All 176 scenarios of 6258d9af were played on that commit under `--write-log compare`, and 174 held. Both others were the scenario's fault.
  `posing` retried without its headers, which now name the caller. `cached` listed its routes in a random order, which is a change of routes.

## Still weak

No scenario has 6,000 requests a second, 8 GB or 70 sites. None has an early app that calls out, a fork of a service with `outbound`,
a browser at a second host, large bodies over HTTP/2, or a job whose clock is stepped.
