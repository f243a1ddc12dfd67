# `stop`, `start` and `restart`

**The problem.** The only way to stop a service was to delete it, and the only way to restart one was to change a secret.

| Where "stopped" could be recorded | Verdict |
|---|---|
| In the catalog | No. A leader with an old mirror would start the app after a reboot, and nothing could be stopped while the catalog is down. |
| As a sleep that requests cannot end | No. Sleep is each member's own decision, and is stored nowhere. Every edit of the release history needs a primary, so a change of secrets would have started the app. |
| As a release | Chosen, and the only one that was built. |

A release already has all that a stop needs. It commits with the state, drains running writes, gives the app its grace, ends readers and cached responses, is ordered against late commands, and is finished by
the next leader. A start that fails leaves the stopped release current. The stopped release has a primary with a mount and no container, so moves and edits of the history work unchanged.

**The cost.** A history keeps ten superseded releases, so ten restarts would have pushed out the one to roll back to. Ten changes of secrets already did. That release is now always kept.
