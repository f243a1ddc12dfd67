# The repair of an image killed apps without their grace

**How it showed.** Two services shared an image with one damaged byte. A backup of one repaired it, and the other's app lost the notes that it saves at SIGTERM.

**Found by.** A review, and then reproduced on a cluster.

**Cause.** [A repair killed every container](an-image-was-removed-under-its-apps.md) on the old files.

**Fix.** A primary's app with a `stop_grace` outlives the repair. Once it is healthy, its leader drains it, stops it in order and starts it again. Readers and apps that doze are still killed, since nothing of theirs is kept.

**Cost.** Such an app runs on the damaged files for a second longer, or until its start has ended.

**Tests.** `TestAnAppThatOutlivesItsImageIsOnlyToldOfTheRepair` and `TestAnAppGetsItsGraceWhenItsImageIsRepaired`.
