# Each new feature, once from the command line

**The question.** Does each feature of 0.3.0 work as its page says, and is any of them slow out of proportion to its input?

We ran the packaged binary of 5ac0df34 on a development cluster of three sites, 10 ms apart, with one core for each node.
Other tests shared those cores, and the 32-core machine had a load average of 51 to 83. Each figure is one run, and includes the
start of the command, which alone took 0.1 to 0.3 s. So the table shows only large gaps.

| Quaystall's state | Under 1 MiB | 256 MiB |
|---|---|---|
| `deploy`, with `--import` for the larger | 1.4 s | 14.9 s |
| `restart`; `stop`; `start` | 0.9; 0.6; 0.6 s | 0.8; 0.5; 0.7 s |
| `archive check` | 0.8 s | 2.5 s |
| `fork`; `fork --at` | 1.1; 1.4 s | 10.3; 7.0 s |
| `restore --at` | 1.6 s | 8.5 s |
| `check`, with five samples | 23.0 s | 22.9 s |

| | Small | Larger |
|---|---|---|
| `init --compose` | One service: 0.4 s | WordPress and MariaDB: 0.3 s |
| `logs` | A few lines: 0.3 s | 7,894 lines: 0.4 s |
| `usage` | Three services: 0.2 s | With 51 instances as well: 0.3 s |
| A scheduled job, as `jobs` reports it | Writing 1 MiB to `/tmp`: 0.1 s | Printing 20,000 lines: 0.4 s |
| Redis's `SET` through `proxy` | One byte: 123, 91 and 23 ms | 16 MiB of random bytes: 1.7 s |
| Instances | A key's first write: 0.5 s; its second, 0.1 s | 50 `create` commands, eight at a time: 17 s |

After each restore, a retry of an earlier write got its saved response, and a retry of an undone write got 409 `rolled-back`.
Bad times, dates, names, keys, ports and cron expressions were all refused.

## What we found, and have not fixed

- `instances` showed `CURRENT no` for instances that had just been made from the service's only release.
- Of the job's burst of 20,000 short lines, the log kept about 7,900. `logs` reported the gap.
- A `.env` whose lines end in a bare carriage return is read as one value, with no warning. Compose's own library parses that file.
- A spec refuses `TRUE` as a truth value, and suggests `true`.
- If the file for `check --requests` is not a list, the error names a Go type.
- `make test-examples` runs one cluster at a time on four cores. At a load average of 50 to 190 it reached its limit of an hour.
