# Power and code

How do `stop`, `start` and `restart` reach instances that run different releases?

Each of them makes a release, and an instance used to inherit that whole. So [a restart installed code that the instance had refused](bugs/a-restart-forced-a-refused-release.md).
The options were weighed on paper, and only the last was built.

| Option | Verdict |
|---|---|
| Keep sending the code, but have it checked | A restart would still spread a halted release to every instance that had not tried it. |
| Never send code with power | An instance that was away during a deploy would miss it for good, if a restart followed. |
| Give a change of power the origin of the release before it | A directory of 0.3.0 would take every instance for behind, for ever. |
| Carry a sweep's failures and its halt across changes of power | Chosen. It stores nothing new. |

`History.SinceChange` gives the releases that share the current code and secrets, by their reasons. `goal.taskFor` then sorts the instances:

- One that runs any of those inherits the new release, which changes only its power.
- One that has failed, or that a halt, a stop or a recovery holds back, gets the change of power alone, and keeps its origin.
- Any other has yet to try the last deploy, and gets that with all its checks.

No record shows whether an instance of the second kind has restarted, or whether a start has failed. The directory's leader keeps those replies in memory.
Its successor asks again under the same request ID, and the instance's history gives the same reply.

`restart` had been the way to try a halted release everywhere. Asking for the same release again now does that, under the reason `retry`.
