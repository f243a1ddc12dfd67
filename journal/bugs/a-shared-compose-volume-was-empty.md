# A Compose volume that two services shared was empty for one

**How it showed.** The spec deployed, and a backup job saved nothing.

**Found by.** A trial of real apps.

**Cause.** Each container has directories of its own. `init --compose` said so only in one of its many notes.

**Fix.** It writes no spec, and names the volume and both mounts. That covers a host's directory, a part of one, `volumes_from`, and one service that mounts a volume twice. Mounts that are all read-only share no writes, and keep their note.

**Tests.** `TestInitFromComposeRefusesASharedVolume`.
