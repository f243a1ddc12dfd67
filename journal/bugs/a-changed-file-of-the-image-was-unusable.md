# A changed file of the image was unusable on older kernels

**How it showed.** On Debian's Linux 6.1.170, an app appended to a file of its image outside `state`. Every later `open` of that file failed with `ESTALE`.

**Found by.** An independent test at 168e7f81, which read the kernel's source.

**Cause.** If the upper file system has `O_TMPFILE`, an overlay copies a file up without a name, and links it afterwards. Before Linux's commit e348eecd4d8f it kept the nameless entry as the file's upper name.
FUSE looks that name up again, the lookup fails, and the overlay reports `ESTALE`. Our guests have Debian's newest kernels, which have the commit.

**Fix.** The mount refuses `O_TMPFILE` in a layer, so the overlay copies up under a name in its work directory.

**Cost.** The overlay has one switch for its own use and the app's, so apps lose `O_TMPFILE` in the layer. They had it only from Linux 6.10 on, and one that was given a name did not work.

**Test.** `TestALayerHasNoTemporaryFiles` checks the refusal, and that copies are made under a name. Only an older kernel shows the `ESTALE` itself. The steps that first showed it now succeed in a guest with Linux 6.1.170.
