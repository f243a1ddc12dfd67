# Instances inherited a command's consent

**Found by.** An independent test at 168e7f81.

**How it showed.** `restart --erase-old-layers`, given before a new image had reached an instance, erased the layer from which that instance served.
An instance that was restored months after a `restart --fresh` repeated it, and hid its restored files. `--force` would have passed on in the same way.

**Cause.** `release.Inherit` copied the command's options with the release, for as long as that was current.

**Fix.** `Inherit` has no consent. The sweep adds it when an instance's turn comes, unless the directory has noted that the instance was made or restored after the command.
The options for layers never go with a change of code, and erasing spares the layers of both releases.

**Cost.** A restored instance may refuse a forced release, until the command is repeated. The note is a new field of the directory's header, which needs no cluster version:
a leader of 0.5.0 ignores it, and behaves as it always did.

**Tests.** `TestNoConsentReachesAnInstanceThatIsRestoredAfterItsCommand`, `TestARestartChangesNoLayerOfAnInstanceWithOtherCode`.
