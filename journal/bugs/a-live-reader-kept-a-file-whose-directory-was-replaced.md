# A live reader kept a file whose directory was replaced

**How it showed.** By reading, and then in a test. An app keeps `current/index` open, and a write builds another, switches `current` to it and opens that. A live reader went on answering from the old one, under the new version.

**Found by.** Not recorded.

**Cause.** The reader was restarted only if an open file itself lost a name.

**Fix.** It is also restarted if a directory above an open file loses its name, or if a symbolic link that it has followed does so while any file is open.

**What remains.** An app that goes on to a file or a directory of another name answers from memory. That is [the tenant's word](../../docs/consistency.md#readers).

**Cost.** An app that switches a link at each write, and keeps some other file open, has its live readers restarted as often.

**Tests.** `TestAnOpenFileIsReplacedWithWhateverLeadsToIt`.

**Review.** An independent review found three more routes: a directory that is held open behind a link, a link in a directory that is replaced, and a file that has also been seen under a second name. Each restarts the reader now, and a mapping already did:
`TestWhatIsOpenIsReplacedByWhateverRouteItWasReached`. A second review found [two more](a-live-reader-kept-a-working-directory-that-was-replaced.md).
