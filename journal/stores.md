# Stores, registries and authorities that differ

**Problem.** The archive was written against a directory and one S3 server. A reading of other systems' manuals found six differences.
Local servers that imitate them showed the first four. No hosted store has been tried.

| Outside | What happened | Now |
|---|---|---|
| Some stores list out of order. | A restore of `now` gave an old state with no error, and pruning erased history within `keep`. | `archive/listing.go` sorts. |
| Completing an upload may take minutes. | It was given up after 30 s, so no base was ever stored. | It has 15 minutes. |
| Google's store answers 404 to the removal of a missing key. | After one lost response, an erasure failed for ever. | That counts as success. |
| A registry's index may list a newer CPU's variant first. | That image was deployed, and older nodes could not run it. | The lowest variant is taken, as from a file. |
| A versioned bucket only hides what is removed. | `archive erase` left all the data. | Old versions are erased too, or the command fails. |
| An ACME authority may ask for early renewal. | A revoked wildcard stayed until it was old. | The name servers ask for that advice. |

## Order

Most directories are small, and are now read whole and sorted. Only `segments` can have millions of names, and its readers relied on `start-after`.
A store that encrypts its keys starts after the key's place in its own order, and so skips keys that are wanted. Sorting what comes back cannot mend that.

| Option | Verdict |
|---|---|
| Refuse a store at its first name out of order | Safe, but such a store could then not be used. |
| Probe the store with objects of our own | A restore may have only the right to read. |
| Always list everything | A month of writes is about 1,300 responses, at each failover and in every store. |
| List from the beginning, and trust the order once 3,900 names have risen | Chosen. It keeps no state, and needs no write. |

A short history is therefore always read whole. A store that gives up its order after 3,900 names is refused if a later listing shows that.
[That was not enough](bugs/a-store-hid-the-end-of-a-history.md): a restore that has only the store's word for where a history ends now lists all of it.

Pruning needs no such care. It chooses its base from a whole listing, and removes a segment only by what that one's own name says. A missed segment just stays.

**Cost.** In an ordered store, a search in a long history takes four to eight requests where it took one. In any other, it lists the whole history.
These are counts from the code, and were not timed.

## Versions

Removing each version with its object would take four requests for each segment, and would miss what earlier releases had pruned.
So an erasure or a pruning ends with one sweep of the name's hidden versions. Pruning spares those that are newer than its base, since somebody else has removed them, and may want them back.
If the bucket refuses, pruning goes on, since that is how an operator keeps a second line of defence.

**Cost.** One more request for each erasure and pruning in a bucket without versions. A store that hangs as it completes an upload now holds that up for 15 minutes.

## Renewal advice

The first attempt used certmagic's client. Pebble gives a revoked certificate a window of one second, which by its code that client rejects, though RFC 9773 allows it.
So `gateway/certs/advice.go` makes the two requests itself. Each name server makes them every six hours, or as the authority says.

## Tests

`TestEveryOtherTestPassesInABucket` runs all the archiver's tests in an ordered bucket and in a shuffled one.
The others are in `archiver/buckets_test.go`, `archive/listing_test.go`, `backup/completion_test.go`, `image/registry_variant_test.go` and `certs/wildcard_test.go`.
