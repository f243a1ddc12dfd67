# Three scenarios broke promises that the product had kept

| Scenario and seed | What it found | Why | Now |
|---|---|---|---|
| `queue-crashes`, 28100 | A queued write at which the app dies ended `in-doubt`, with no fault to explain it. | The fault "the app fails" was recorded as over at 33.0 s, but its client went on until 34.3. The node's log has the app's exit at that write. The first guess, a prompt cut, was wrong. | That client stops 2 s before the fault ends. |
| `hungry-tenant`, 746026 | A tenant with 128 MiB of memory wrote 400 MiB to `/tmp`. | `/tmp` is on disk now, and the tenant had 10 GiB of that. | The tenant has 200 MiB of disk, and also tries `/run`, which is in memory. |
| `hostile-tenant`, 527084 | A command had no case, and another was refused. | `node prepare-reboot` calls no cluster, and a file with one node needs `--trust`. | Both are said. |

Each then held, in one run with a new seed.
