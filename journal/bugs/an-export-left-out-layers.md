# An export left out layers

**Found by.** An independent test at 168e7f81.

**How it showed.** `export` exited 0 with an empty directory, if the app's files were named like logs or locks, or if the command was 0.4.0's. An import of `DIR/app/data`, which a refusal advises, passed over the layers.

**Cause.** A guess by names decided whether layers were written. They followed the state's tar, where an older reader stops. An import looked for them only beside its own directory.

**Fix.** Every layer is written. A command that does not ask for them apart gets them inside the state's tar. An import takes those of the export in which it lies, and says so.

**Cost.** Nearly every export now has layers, and an import with another image is refused until the spec gives their litter up. For an older command the primary reads each layer twice.

**Tests.** `TestNoNameOrKindKeepsALayerOutOfAnExport`, `TestAReaderOfOneTarGetsTheLayersToo`, `TestAnImportOfPartOfAnExportHasItsLayers`.
