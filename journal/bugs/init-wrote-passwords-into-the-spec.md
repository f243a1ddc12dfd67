# `init --compose` wrote passwords into the spec

**Found by** a review of the manual at d08790f1, which had only a note about it.

**Seen:** each password was in `env` or `command`, and so unencrypted on every node, whatever `sites` said.

**Fix:** a spec may name a .env file, and refer to its secrets as `${secret:NAME}`. `init` cuts each password out and leaves a reference.

Moving whole variables to the existing secrets was not enough. Those reach every container, so two containers could not give one name two values, and a database would have seen the app's variables. Nor could they reach a command with no shell. Making every variable a secret would pass the limit of 64, and mask words such as `production` in the logs.

**Cost:** such a spec needs cluster version 5, and a fork or the restore of a backup needs its secrets. Passwords are still recognised by patterns. A wrong guess changes nothing for the app, but a bare argument that appears nowhere else is missed. Mounted files remain unencrypted at the service's members.

**Tests:** `TestInitFromComposeLeavesNoPasswordInTheSpec`, `TestInitFromComposeWritesNoPasswordAsAFilesText`, `TestAComposeFilesPasswordsAndJobs`.

**A later review** found these, and each is mended:

- A password stayed in the spec if it began with `$`, had a name such as `DBPWD`, or was in the path of a health check.
- With a secret as a command's first word, a failed start quoted it in `events`, `releases` and the node's log. Such a spec is refused.
- A secret that an earlier spec had left behind replaced a variable of its name, though that referred to another.

It also searched the disks and logs of a cluster of three nodes for two other secrets, and found neither.
