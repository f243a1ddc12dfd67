# Data that version 1 wrote

**Problem.** Commits 5eba9b2 and ee1446f left out facts that later releases rely on. To refuse their data would end every such bug, but data of every release must open. So each case was tried again, with only what is stored.

| Case | What is stored | Result |
|---|---|---|
| A restored catalog ends a node that version 1 had moved | The node's cache and the catalog agree on the new site, when the upgraded node first registers. | Fixed. |
| A restored service runs its source's forgotten key again | The first release has the reason `restore`, and the record has no sources. | Fixed. |
| Zeros that reserved room are not charged | Nothing. They are the same bytes as a sparse file's holes. | [Open, with the proof](bugs/imported-zeros-were-not-room.md). |
| An old record outranks a tombstone without ancestors | The same two records as in a cluster that was restored, where the service is live. | [Open, with the attempt](bugs/hearsay-outranked-a-tombstone.md). |
| Snapshots of machines record no restarts | Nothing, and the snapshots are out of reach. | Open. |

## The site

[The first attempt](bugs/a-restored-catalog-ended-a-node-that-had-changed-its-site.md) looked for the answer after the restore, when either record may be the older. But it is known before.
A record that this release has written is later than any change of version 1. So it says so, and wins a tie against one that does not. That works both ways: an old disk loses to such a catalog.

The mark waits for no cluster version, since a node registers before `upgrade finish`. If 0.4.0 drops it, the tie is as undecided as it was.

## The source

[The attempt with the ledger's salt](bugs/an-old-backup-forgot-a-recovery.md) failed because the ledger did not know that it had forgotten keys, and because a deleted source left no salt.
Now a leader that finds such a first release notes in the catalog that any earlier service may be its source. Its primary answers `in-doubt` to each such key of which it has no record.

**Cost.** One write to the catalog. At such a service, a gateway's key from an older service of another cluster does not run, so that caller must send keys of its own.

**What is left.** A service that runs in the cluster may be the source, or may pass its keys on, and only the salt could tell the two apart. It now counts as a source, as in the last trial below: a refusal does less harm than a write that runs twice.
Nothing shows the restore once the history has dropped its first release.

## Three more attempts

Each was built as a trial, and made its open test pass. Only the last was kept in the end.

| Case | Trial | What it did besides |
|---|---|---|
| Zeros | At the quota, let a write fill holes in any file that is no larger than the quota, up to twice the quota. That leaves out LMDB's huge map. | A plain sparse file took the state to 14.0 MiB of a quota of 8. Nothing marks a file as old, so every app could do that. |
| Tombstone | Let a tombstone without ancestors win only over a record with a lower revision. | The name stayed deleted at the revisions 1 and 2, and came back at 3 and 9. A recovery says nothing of that order, and a live service in a restored cluster has the low revisions too. |
| A source that still runs | Where the sources are lost, count every earlier service as one, even if it runs. | The keys of an unrelated older caller counted as inherited too. All that it passed on would be `in-doubt`, for ever. |

The last could be bounded, by noting each older service's version at the upgrade, and refusing only keys from before that. That means waking every older service, and a record that grows with their number. It was not built.

## Tests

`TestARestoredCatalogUndoesNoChangeOfSiteByAnEarlierVersion`, `TestALeaderSaysThatItsServiceBeganAsABackupWithoutSources`,
`TestAServiceThatAnEarlierVersionRestoredInheritsTheKeysOfASourceThatIsGone` and `TestAnInheritedKeyDoesNotRunIfTheSourcesAreLost`. They write what version 1 wrote, and do not run that program.
