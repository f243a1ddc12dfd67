# The catalog, and deploys that leave nothing behind

**The problem.** Nodes must agree on which services exist, yet start, serve and fail over with etcd gone. And a deploy
touches a record, an image and several disks, and can stop at any point.

## Choices

**Records are never removed.** Deleting leaves a tombstone, and each record carries its own (incarnation, revision).
So a mirror can take a record from the watch, its cache or a peer in any order, and an empty or restored etcd cannot
make a node erase data or reuse an incarnation. The price is one small record for each name ever used.

**Incarnations are drawn, and a record lists its ancestors.** They used to count from 1, and a higher one erased all lower ones. A catalog that has lost a record then counts
again, so two unrelated services had one ID, or one erased the other. An incarnation is now the time in microseconds, or a random step past the last if the clock is behind, and only
the 32 ancestors that a record names may be erased. Putting the token key into a service's ID was the other way. It would have changed every format that holds an ID,
and a restored catalog gives the same key to both services. The price is a number of 16 digits in paths, cookies and the topics of messages.

**Deploy and delete push the record to every live node**, rather than wait for each node's watch to reach a revision.
Waiting would fail for a node that hears its peers but not etcd.

**One cache file for each record.** A single file was the first idea. At an estimated 1 KB a service it would rewrite
5 MB on every node for each change in a fleet of 5,000, and one flipped bit would cost all of it. Not measured.
It later became [one file that is appended to](fleet.md#the-catalog).

**One session at a time, chosen by a race.** etcd's client spreads calls over all members, and gRPC backs off for up to
two minutes. The mirror dials every member afresh, keeps the first that answers a linearizable read, and probes it
every 2 s. The stock client was not measured against this.

**No lease on a deploy.** A lease would hold the name for its whole term after a crash. Instead, whoever meets a
`creating` record asks its founder whether the deploy is running. A wrong guess is safe: the service takes no request
until it is `ready`, and of "ready" and "abandoned" only one compare-and-swap wins.

**Own matching of patterns.** `ServeMux` redirects `/jobs` to `/jobs/` and cleans paths, and then reports the pattern of
the target. It still checks syntax and conflicts, and `TestRouterAgreesWithServeMux` compares the two on random sets.

## Measured

Four nodes and three catalog members on loopback, set up as in docs/operating.md, on a machine busy with other work.
One run each, timing the whole command.

| | |
|---|---|
| `driftwell list`; the same with the first endpoint's node under SIGSTOP | 63 ms; 106 ms |
| `deploy` of Quaystall with one node and one catalog member under SIGSTOP | 0.9 s |
| `deploy --import` of 1 GiB of random bytes, second copy included; `export` of it | 12.4 s; 4.5 s |
| `deploy` whose founder got SIGKILL after 1.5 s, until it reported that all was undone | 1.7 s |
| `deploy` with the whole catalog stopped, until it gave up | 12.5 s |
| SIGTERM to an idle node, of which 1 s is `--drain` | 1.06 s |

All four nodes were also restarted with the catalog stopped, and served from their caches.

## Wrong guesses

- A catalog member was given a `--source-ip`, because etcd's `TLSInfo` has a `LocalAddr`. Embedded etcd overwrites that
  field, so the flag did nothing and was removed.
- The first mirror answered 404 whenever it had a whole catalog. A node that is cut off may have missed a deploy, so one
  that hears no peer now answers 503 for hosts that it does not know.
- Choosing a node that says it is in touch is not enough for `status`. Run straight after `dev isolate`, it chose the
  isolated primary, which did not know yet, and showed that node's view. A status with a problem is now asked for again.
