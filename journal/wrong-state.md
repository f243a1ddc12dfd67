# A wrong `state`

The alarm that this page describes was deleted once [the whole container was replicated](layers.md). The check that a release finds its data remains.

With `state: /dta` for an app that uses `/data`, the deploy succeeded, `status` said redundant, and the first move or
sleep erased everything. The app's files were in its container's throw-away root.

## A running app

The rule is: write requests have changed files outside `state`, and nothing in it. These ways to see that were weighed.
Only the last was built.

| Option | Why not, or why |
|---|---|
| A read-only root | Most images write pid files, caches or generated settings, and would not start. |
| fanotify on the writable layer | It costs every app an event for each write to `/tmp`, and misses stores through mmap. |
| Any file outside `state` | Nearly every app would raise it at start-up. |
| Compare listings of the writable layer, only when writes left `state` alone | An app with the right `state` is listed once or twice after its start, and never again. |

- The first listing is taken when the app is healthy, before any request, because one write must be enough.
- A listing holds a checksum of each file's first 4 MiB. The layer is a tmpfs, where stores through mmap need not change a
  file's time. It is bounded at 10,000 entries and 32 MiB, and resolves names within the layer, since the app may swap one for a link.
- Directories of temporary files, caches and logs are left out. A file that is only named `*.log` is left out only if `state`
  holds data, because LevelDB and its kin name their write-ahead logs so.
- What an app writes to `state` at start-up may be flushed together with its first write. So a change in the first second proves nothing.
- A move and a sleep ask for a fresh verdict, so neither can slip between a write and the next look.

A false alarm costs a warning, and moves and sleep until the first write that reaches `state`. A miss costs the data. Where the two
conflict, the rule raises the alarm. Any other changed file makes [a doubt](bugs/a-wrong-state-lost-data-in-silence.md), which holds back only sleep and the planner.

## A new release

A release is refused if it becomes healthy without looking up any name under `state`. That alone would refuse every deploy of an app
that opens its files for each request. So it also needs a contrast with the release before: `state` has moved, or that release did open
files while it started. The lookups that mount scratch directories are not the app's, and are subtracted.

## A wrong `port`

This used to take the whole `start_timeout`. Failing as soon as any other port is open would be wrong for an image that starts a database
first, so that port must speak HTTP, for five seconds. It would also be wrong, and far worse, in a failover of an app that serves metrics during a long
recovery, so it applies only to a release that has never served, and only while `start_timeout` is at its default. Sidecars share the app's network, so with them it looks only at
the sockets that the app's own processes have open.

## Readers that nobody asked for

Stored specs have their defaults filled in, so a service from before `readers: none` would have kept snapshot readers that may answer wrongly.
A release's history also holds the spec as it was written. Readers that it does not name are withdrawn when the history is loaded, and
`status` says so until the next deploy.
