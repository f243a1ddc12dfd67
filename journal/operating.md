# Following the guide

docs/operating.md was followed on four separate virtual machines, 1 to 3 ms apart: three of two cores, and one of eight that also
ran the clients and Prometheus 2.42. They did not boot with systemd, so systemd 252 ran as pid 1 of namespaces of its own, on cgroup
v1. Files were copied without `scp`, and the restarts went by a timer and not by the guide's loop. One run of each step.

| Step | What happened |
|---|---|
| Install, `doctor`, credentials, units, deploy | As written, once the catalog's unit was mended (below). |
| `node invite`, then `join && systemctl enable --now` | A line of 257 characters; 0.18 s. |
| Restart both processes on each machine in turn, under `driftload run --level session --rate 600 --for 50s` | 1.1 to 2.2 s each. All 29,180 ordinary requests were answered, the slowest in 171 ms, and every promise held. 12 of 30,816 attempts found no listener; 3% of that tool's requests ignore the health check. |
| `node revoke` of the primary, which was also a catalog member, under the same load | 64 ms, and `nodes --wait` returned 0.28 s later. Every promise held. Requests at the revoked gateway waited for their clients' 5 s timeout, and one write was never answered. |
| Replace that member with `--enter-through` | etcd refused for 4 s, as another member had just restarted, and then took it. The catalog then survived the loss of a first member. |
| Stop one more node, then another | The alerts for no primary, refusals, a node down and the catalog fired. Those for redundancy and for a certificate were pending when the run ended. |
| Own certificate, with `curl` | HTTP/2, and a `Secure` cookie. |
| `credentials change-token` | The running node took the new token and refused the old. |

## What it found

- **The catalog's unit killed it at every start**, though `systemd-analyze verify` passed. libseccomp calls `seccomp(2)` as the
  program loads, whatever the command, and `@system-service` lacks that call. No test here runs the units, so try any change to
  their sandbox under a real systemd.
- A clean restart logged errors from etcd, and nodes warned that the catalog was unreachable when they only changed members.
- A revoked member of the catalog was restarted every second for ever. It now exits 2, which its unit does not restart.

Not tried there: cgroup v2, ACME, queries to the name server, and a change of version, since there has been only one.
