# A Compose file lost data in translation

**How it showed.** A host's directory with a dot in its name, such as `/srv/postgres-16.4`, was taken for a file unless it existed where `init` ran. It was left out of `state`, even where the image declares a volume.
Compose stops containers with SIGTERM, and the spec killed them, so a Redis that saves only then lost its writes at each sleep, move and deploy, and nothing said so.
Nothing said either that one volume at two paths, or a directory inside another service's, was no longer shared.

**Found by.** Not recorded.

**Cause.** A guess from one name, a default that differs, and a comparison of whole paths.

**Fix.** A mount is a file only if both its names look so, and the image declares no volume there. `stop_grace` is ten seconds unless the file says otherwise. The notes name every overlap, and say that a failover still kills.

**Cost.** A container that ignores SIGTERM delays each planned stop by ten seconds, until its spec is changed. Specs that were written earlier are as they were.

**Tests.** `TestComposeFilesBecomeSpecs`, with `hosting`.

**Review.** An independent review read the guess about files. A directory that does not exist yet, and has a dot on both sides, is still taken for one, and a note says that it is not carried over.
