# An export is imported as an empty store if the service has had several directories

**How it showed.** A service went from two directories to one. It was exported, deleted, and deployed with `--import`
and the same spec file. That exited 0, and the app served an empty store. Its files lay in `/data/app/data`.
`docs/sidecars.md` gives these steps for getting rid of a directory, and nothing in them prints a warning.

**Found by.** An independent test of the operator's tools at 73141ac5.

**Cause.** Only the stored spec gains `nested_state`, so `export` writes the tree of several directories, and the
owner's file reads it as one. Neither command mentions the layout. The restore of a backup makes up for this with
`InVolumeOf`, but an import has no original spec.

**Fix.** An import into a lone directory is refused if it holds nothing but `app` and `sidecars`, with that directory's path under `app`. The message names the directory to import. The tree's shape is the only evidence, since an export holds nothing but the app's files. An app whose own data has just that shape must put any file beside `app`.

**Test.** `TestAnExportOfSeveralDirectoriesIsNotTakenForALoneOne`. An independent test of releases met the same after a rollback to one directory.
