# A link could have led a mount out of the state

**How it showed.** By reading. No way was found to put a symbolic link on the path of a state directory, but with one there a container was given a directory of the node's.

**Found by.** Not recorded. It was already a known limit at 5eba9b2.

**Cause.** Those paths are resolved outside the container, and only package `layout` kept links out of them.

**Fix.** With user namespaces, the mount that they are bound from is `nosymfollow`. The mounts that the app sees are not.

**Cost.** None.

**Tests.** `TestNoStateDirectoryIsMountedThroughALink`, `TestAnAppFollowsItsOwnLinksInItsState`.

**Review.** An independent review read the change and ran its tests under load, and found nothing.
