# A new state directory differed from what the app had seen

**Found by.** An independent test at 168e7f81.

| How it showed | Cause | Fix |
|---|---|---|
| Correcting a wrong `state` left only the files that the app had changed. | A lone directory that changed its path was not filled from the image. | A directory with no files counts as new. |
| A new image together with a new `state` tore a Git repository. | The layer was laid over the new image's files. | It is laid over the old image's. |
| Removed files came back. | Nothing looked for whiteouts or opaque marks above the directory. | One resolver follows the path through the layer and the image. |
| A directory behind a link that the app had made began empty. | Only the image's links were followed. | The deploy is refused, and names the target. |
| A mistaken `state` passed the check for ignored data. | The layer's files were merged into the old data, and were found there. | A directory that has files takes none, and the deploy is refused for those that it would cover. |
| `scratch` covered a `state` that a link of the image led into it. | Mounts were ordered by their names. | The root's scratch is mounted first, so no path needs resolving. Other overlaps are refused. |
| An app with `scratch: /` saw its sidecars' layers. | The runtime hides only a name that exists, and the app started first. | The directory is made with the volume, or by the next release. |

**Cost.** Two more refusals. See [the design](../what-a-deploy-keeps.md).

**Tests.** `TestANewStateDirectoryHasWhatTheKernelsOverlayShowed`, `TestWhatAReleaseMovesIntoStateAndWhatItWouldHide`, `TestNoMountMayHideAStateDirectoryOrLeadNowhere`,
`TestScratchDoesNotCoverAStateDirectoryThatALinkLeadsIntoIt`, `TestTheLayersAreThereToBeHiddenBeforeAnAppWithoutOneStarts`.
