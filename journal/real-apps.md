# Real apps

Until now only our own Go programs had run. The question was what else an app needs of its directory and its container.
`make test-examples` holds the answer for six of them, and [docs/apps.md](../docs/apps.md) has the figures.

## The filesystem was not the problem

We expected trouble from FUSE: Redis's forked rewrite, `initdb`, PHP's many processes. None came. A shell script and
some Python then did about 35 unusual things on ext4 and on each kind of mount: `git gc`, running a binary from the
state, set-user-ID bits, sparse files, sockets, `inotify`, `renameat2`, OFD locks, leases, `O_DIRECT`, times around
`mmap`. They differed in six: extended attributes, `O_TMPFILE`, `SEEK_HOLE`, `ioctl`, the blocks that `fallocate`
reports, and that `epoll` accepts a file. Programs meet the first four on other network filesystems, so they stay.

What went wrong was around the files, and is in [bugs.md](bugs.md): the image's own state directory, a pooled
connection that the app had given up on, the pacing of readers, and the v1 freezer.

## Reads write more often than we thought

Three of the first four change files when they are read. Miniflux records the time of each request, DokuWiki updates a page's
metadata on its first view, and PocketBase keeps a request log in a database beside its data. So `readers: live`, which
suits Quaystall, suits none of them: each was demoted or, for Redis, shown wrong by `driftwell check`.

With PocketBase's log on, a test that waited for a backup to answer every read failed. We blamed the backoff between
readers, mended it, blamed the gateway's detours, mended those, and it still failed. Only then did we measure. With eight
clients without tokens, each reader answered about 250 reads and was replaced. With 24 that had tokens, a backup answered
for one second in fifteen, while the version rose by 97 without a single write request: reads at the primary flush its
log, which moves the session on, which is then ahead of the next snapshot. That is the level doing its job, because
nothing tells a log from data. The example turns the log off.

With the token held still, it failed once more, at a load of 200. A trace showed gaps of 4 and 12 seconds between readers
that could have started at once: the eight reads that one ending dropped each doubled the gateway's absence, and the
thrift earned under writes was never forgiven. A refusal now says when the next reader is near.

Letting `scratch` name single files would mend this for an app that cannot turn its log off. It is not built.

## Sidecars and streams

WordPress with MariaDB, Node-RED's editor and PocketBase's subscriptions passed at their first run. Miniflux did not, once PostgreSQL was its sidecar:
the old start script had waited for `pg_isready`, and so had hidden that [an open port is not a ready database](bugs.md). The images for sidecars now
do only what the official ones do, and no longer remove PostgreSQL's lock file or shorten its log.

`driftwell check` finds Webdis, PocketBase and DokuWiki fit for `readers: snapshot`, as their specs say. For DokuWiki it reaches only a login, since a
sample cannot take a token from HTML. It therefore recommends `live` there, which a changed page would demote.

## With replicated layers and cached listings

CI does not run these apps, so a part of `make test-examples` was run by hand for 0.5.0, once, on four crowded cores. No spec had to change.

- Webdis, DokuWiki, Miniflux, PocketBase, Node-RED, WordPress with MariaDB, Django, Rails, PostgreSQL and Redis each passed a power loss and a move.
- PostgreSQL passed its 221 regression tests and the record of transactions under `hold: sync`, and started again at its quota.
- All five ordinary servers gave each client its own answer, and `check` passed its test with all six apps.
- One test was out of date. It restored WordPress without `--secrets`, though `init --compose` now moves passwords there.

Not run: MQTT, SSH, gRPC, Node-RED's editor, `check` of the databases, most of the stores and redeploys, the other records of transactions, and `TENANT=1`.

## Compose files

`internal/compose` uses Compose's own library, for its variables, `extends` and `include`. That brought five small modules. Three of its steps are bounded from
outside: a range of ports becomes its first, the text of all values is counted, and its search for cycles is off.

The conversion knows no image by name. Ports, volumes and entrypoints come from each image's configuration, and the order from `depends_on` and from the addresses in
variables, because many files have no `depends_on`. Every key that is not known to be converted or harmless gets a note, so a new one cannot be dropped in silence.
`outbound` stays off, though Compose's default is on: a conversion should not open a network that nobody asked for.

## Images

They come from `mmdebstrap`, npm and the Go module proxy, in one to two and a half minutes each on a busy machine. Each Go app has a module
of its own, so its dependencies are pinned and stay out of ours. `mmdebstrap` empties `/run`, which cost PostgreSQL
its first start.

## What replication costs them

| | Write, one user | Writes a second, eight users | Read, one user | Reads a second, eight users | Sent for each write | Pause at a move |
|---|---|---|---|---|---|---|
| Webdis | 0.9 → 5.5 ms | 6,087 → 1,307 | 0.4 → 2.6 ms | 15,108 → 2,625 | 0.4 kB | 0.15 s |
| DokuWiki | 22 → 39 ms | 237 → 146 | 17 → 24 ms | 465 → 274 | 1.1 kB | 0.44 s |
| Miniflux | 8.9 → 14 ms | 250 → 163 | 11 → 15 ms | 215 → 177 | 1.6 kB | 1.05 s |
| PocketBase | 2.1 → 11 ms | 1,445 → 386 | 2.0 → 6.0 ms | 1,605 → 752 | 0.9 kB | 0.15 s |

Each pair is the bare container, then Driftwell, and times are medians. They come from one run, at commit 26a76eb, on
one virtual machine whose 8 cores held the users and all three sites. Miniflux then shared one container with PostgreSQL. `make bench-examples` measures them on yours. Each user
waits for one response before the next request, so the rates follow from the waits, and are not the most that the app can take.

The bare container has a plain directory, and its syncs are real. The
cluster has three sites 1 ms apart, with clients at the primary's. The two take turns of a second, five for each figure,
and a user never pauses. A write stores 500 random letters. For DokuWiki it includes the page to which the form redirects,
and a read there and at PocketBase is two requests. The bytes are all that went to the replica, with eight users. A real
write also waits for one round trip to the nearest other site.
