# At most once

## The problem

The app is a black box that books twice if asked twice. After a failover the gateway cannot tell whether its write ran,
and neither can the new primary by looking at the app's files. So the fact that a request ran must commit in the same
instant as whatever it wrote (I3), and be there on every copy, for a day: some 100 million IDs at Quaystall's peak.

## Where the ledger lives

| Option | What it would need | |
|---|---|---|
| A table in Pebble beside the volume | Records as a second payload in each entry; code on backups to apply them; a checkpoint that is atomic across two stores; a second format to copy, scrub and verify | considered, not built |
| An append-only file, with an index in memory | 1.6 GB or more for a day's hashes, and a rebuild before a new primary can take a write | considered, not built |
| **Files inside the volume**, under a root that the app never sees | An on-disk hash table, and nothing else | **built** |

The choice was made on the argument, not on a measurement of all three. With the ledger inside the volume, I3 is true by
construction: there is one sealed version, and it holds both. Deltas, checksums, checkpoints, copies, `verify` and the
rollback of a deposed primary cover the ledger without knowing that it exists, and a backup runs no ledger code.

The price is one more dirty block for each write, since the slot lands in a random bucket. That is about a twelfth more
for the encoder and the checkpoint to handle, though only the slot's 26 bytes are new to the link.

Tables never grow or rehash, because a rehash would ship the whole table again. When a bucket fills, a table three times
the size follows, and a lookup reads one block of each. Forgetting is the removal of the oldest file.

`go test ./internal/replica/ledger -run - -bench . -cpu 2 -benchtime 2000000x`, one run each on a busy machine:

| Keys | Tables | Lookup of a new key | Put | Open, as after a failover | Space for each key |
|---|---|---|---|---|---|
| 100,000 | 6 | 14 µs | 5 µs | 25 µs | 60 B |
| 2,000,000 | 9 | 25 µs | 7 µs | 32 µs | 81 B |

The space is that of the tables when full, and the newest is mostly empty. Tables stop growing at 512 MiB, after which the
figure should fall towards 35 B. A day at peak has not been run: the estimate is 17 tables and 4 GB. If those fall out of
the page cache, each new key costs that many disk reads, and a Bloom filter for each closed table is the next thing to try.

## Which writes a cut holds

A write that is half done when a cut is taken leaves effects without an answer. It must be listed as running, and if the
primary then dies it is in doubt, which no client likes. So a gate holds new writes while those in flight finish, for at
most 20 ms. A write slower than that is listed, and stalls nobody again.

Two things came out of writing the gate:

- **A backlog must not be let in at once.** After a failover thousands of writes are waiting. In the app they would queue
  on its own lock, all turn slow together, and a second failover would leave all of them in doubt. At most 32 writes that
  are not yet slow run at a time (`TestABacklogRunsOnceEachInQuietCuts`).
- **The gate stays shut until the seal**, so the running writes can be listed before the flush rather than inside it. The
  first plan was to write the ledger in the seal's callback, while the app is held still. It is not needed: with the gate
  shut the set can only shrink, and listing a write that then finishes is merely cautious.

## When the app dies or hangs up

The volume could go back to a cut from before the write, which would make it safe to run again. That was rejected:
if the write is what killed the app, the gateway's retry would kill it again, for as long as it kept trying. The write
is in doubt instead, and whatever it wrote is committed first, so that "it will never run again" includes "and nothing
more of it will appear".

For the same reason a connection that breaks without a whole answer ends the container: only its death proves that the
write has stopped. Other writes get a second to finish first. This makes an idle connection dangerous, since a write could
cross the app's closing of it. So connections are reused only with `keep_alive`, within 500 ms, after a peek at the socket, by a client of our
own. net/http's would resend any request that carries `Idempotency-Key` (`TestAWriteIsNeverSentTwice`).

## A gateway's own keys

A gateway names every write that has no key, and these need last only as long as its retries. They have tables of their
own, kept for minutes. Each carries the version at which it was made, and the ledger knows the last version of which it
may have forgotten one, so an old key is refused rather than run again.

One cost is known. A gateway that has been idle for a quarter of an hour, while others wrote, makes its key from an old
version and pays a round trip to learn a newer one. If that very attempt is lost in a fault, the write is reported as in
doubt although it never ran.
