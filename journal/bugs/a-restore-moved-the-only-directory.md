# A restore moved the only directory

**How it showed.** By reading. `restore --spec` accepted a spec whose only `state` had another path, such as `/data` for `/data/db`. The backup's image would look for its files where they were not, start on an empty store, and the restore would succeed.

**Found by.** Not recorded.

**Cause.** Directories were compared by their places in the volume, and a single one is always its root. [The check of a release's start](a-wrong-state-lost-data-in-silence.md) runs only at a deploy.

**Fix.** Their paths are compared too.

**Cost.** To change the path, restore and then deploy.

**Tests.** `TestARestoreDoesNotMoveTheOnlyDirectory`.

**Review.** An independent review read the fix and the code around it, and found nothing.
