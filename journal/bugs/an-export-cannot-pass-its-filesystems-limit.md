# An export cannot pass its filesystem's limit (open)

**Found by.** Reading the code, and then a test.

**How it shows.** `export` fails on a file that the target cannot hold, such as a sparse one of 16 TiB on ext4. It names the file, and removes what it had written.

**No fix is possible.** An export is the app's own files, under their own names. That filesystem has no such file. To split it or cut it short would give a wrong export that passes for whole.
`backup` has no such limit, and neither has an export to a filesystem that holds the file.

**Test.** `TestAFileThatIsLargerThanItsTargetAllowsIsExported` is expected to fail.
