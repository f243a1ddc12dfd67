# Independent tests before 0.6.0

Three independent tests ran 168e7f81, which is 0.5.0, as its users would. Reviews then ran the fixes beside that program.
Their scripts are not in this repository. The machine was busy, so no figure here is a timing. [Their leads](open.md#leads) are still open.

## What the tests found

They found twelve bugs. Each showed in at least two runs, and not in a control that left out its trigger.

| Subject | Bugs |
|---|---|
| Damaged disks, and the ways out of a disaster | One flipped bit [in an image was replicated](bugs/an-images-damage-was-spread.md), one [in the catalog stopped a service](bugs/one-bit-in-the-catalog-stopped-a-service.md), and one [in an upload was acknowledged](bugs/a-damaged-upload-was-acknowledged.md). [A true `node vouch` failed](bugs/a-true-word-failed-after-a-voters-return.md). |
| Clients and connectors | [A connection left before its commit](bugs/a-connection-to-another-service-left-before-its-commit.md), [a TLS port gave an HTTP error](bugs/a-tls-port-answered-with-an-http-error.md), [redirects stopped a write](bugs/a-redirect-passed-for-one-to-itself.md), and [a write lost its body](bugs/a-chunked-write-in-http-1.0-lost-its-body.md). |
| The operator's tools | A restored instance [skipped its rehearsal](bugs/a-start-skipped-an-instances-rehearsal.md), [inherited `--force`](bugs/instances-inherited-consent.md), or began empty [after an interrupted restore](bugs/owed-keys-began-empty.md) or [under another key](bugs/a-renamed-store-began-empty.md). |

The vouch is still open, and an app can still read a damaged image. The rest is fixed.

## What held

- **14 storms made 1,521,090 attempts and 364,947 writes, and broke no rule.** They had 22 recoveries, 35 vouches, 33 rounds of damage and 157 steps of wall clocks. They barely reached caches and partial copies.
- **Three storms of ports, `proxy`, `uses` and HTTP/1.0 had 48,144 acknowledged writes and 49,575 reads.** Nothing was lost, stale or run twice. Their only violations were three cases of the TLS port's bug.
- One storm of cached responses had 37,342 requests and 28,842 hits. No session or release went back.
- An upload of 2.2 GiB, two of 1 GiB across a move and a kill, and a resumed download of 4.2 GiB each arrived whole, in one run.
- Some 150 random commands on a service with instances matched a model of its data. Eleven whole restores to random times, each with a node's fault, lost and doubled no write.

## What the reviews found

Several fixes had broken something that worked in 0.5.0.

| What broke | State |
|---|---|
| [A changed variable tore a store in the layer](bugs/a-changed-variable-tore-a-store.md), and 78 of 100 keys vanished. | Fixed, but for a file of the image. |
| A refusal advised `scratch` for a directory whose data it did not list. | It now names those files. |
| One boot clock that leapt forward ended every node that heard it. | Fixed. |
| `nodes --wait` never returned at a node of 0.5.0. | Fixed. |
| Under a sealed catalog, HTTPS health checks without ALPN were reset. | Fixed. |
| [A killed copy-up kept its room](bugs/a-killed-copy-up-kept-its-room.md): 268 MiB after five kills. | Fixed. |
| [The files from before a failed start filled a disk](bugs/kept-files-stopped-writes.md), and [a waiting drain flooded the events](bugs/a-waiting-drain-flooded-the-events.md). | Fixed. |
| An HTTP/1.0 write whose body quotes a chunked head gets 400. | Open. |
| [A rollback across the upgrade withholds a variable](withheld-secrets.md). | Open. |
| With ceaseless stores through `mmap`, the median commit took 2.4 to 3.1 times as long, in single runs at a load of 150. | Open. |

These held:

- A rolling upgrade under load, with a way back, lost and doubled none of 2,033 writes.
- Files were right after 169 exports and 24 failovers. 2,173 kills restarted no primary, and 540 signals let no reply leave early.
- Under 11 commands in four kinds of bad start, the app kept its save in all 8 runs, where 0.5.0 lost it in 4.
- 14 layouts of links, `scratch` and sidecars behaved as the manual says.

No review ran the quarantine of former voters, since that machine's hypervisor announces restores. The changes to `cluster create` were only read.

## The suite

- `TestCertificatesAreOrderedOnceAndServedEverywhere` ran `nodes --wait` with the catalog dead, and that command [now waits for the catalog](bugs/nothing-showed-a-dead-catalog-member.md). The test now waits for its service's redundancy.
- `TestAPrimaryWhoseDiskHangsWithNothingUncommittedIsReplaced` wants 200 for a write that races an upload at a hung disk, and once got `in-doubt`. With the write sent 0 to 27 ms after the upload, and 48 clusters at once, that came in 4 of 120 runs of 0.5.0 and 2 of 120 of this code. The logs showed one more committed version than before the hang, so a cut for the upload probably caught the write as it ran. The test still wants 200, so it can fail on a busy machine.
