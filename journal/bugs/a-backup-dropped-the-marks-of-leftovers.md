# A backup dropped the marks of a failed release's files

**Found by.** A review.

**How it showed.** By reading: after a restore, [a refused release](a-refused-release-passed-when-repeated.md) would find the empty store that it had made, and pass.

**Cause.** The marks are numbers of files, which a restore gives out anew.

**Fix.** The manifest has them as positions in the order of paths, which is also the order of the new numbers.

**Cost.** A backup with marks walks its tree once more. Past 1,024 runs of such files, the rest count as data. A right release whose first and last files are both leftovers needs `--force`.

**Tests.** `TestLeftoversOutlastABackupThatNumbersTheFilesAnew`.
