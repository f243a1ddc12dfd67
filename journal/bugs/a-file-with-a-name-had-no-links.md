# A file with a name had no links

**How it showed.** If one thread removed one of a file's two names while another looked at the file, the primary's app could see a count of zero links from then on, and `link` failed with `ENOENT`.
The copies had the right count. `TestRareCallsMatchAPlainDirectoryAtEveryCopy` found it.

**Found by.** The random test `TestRareCallsMatchAPlainDirectoryAtEveryCopy`.

**Cause.** The kernel lowers its own count when it hears that the name is gone. The other thread could have brought it the lowered count already.

**Fix.** From such a removal until a cut has seen the call end, each answer with the file's attributes follows a notification, so that the kernel passes it to the thread and does not keep it.
Answers that only expired at once were tried first. They mended `stat` and not `link`, which does not ask again.

**Cost.** Until that cut, each look at such a file asks the node, and the cut makes a further round trip to the flusher for it. A pipe or a symbolic link is asked about until the kernel forgets it.

**Tests.** `TestALostNameIsCountedOnce`.
