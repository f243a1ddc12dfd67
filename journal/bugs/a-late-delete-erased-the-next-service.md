# A late `delete` erased the next service of that name

**How it showed.** A `delete` went to a node that was paused or cut off. The operator repeated it at another, restored the service, and had writes acknowledged.
The first node then got to its request, and erased the new service. That breaks P1 and P14.

**Found by.** A tester of the operator's tools, on real processes. Its siblings were found by reading.

**Cause.** Commands named only a name, and nothing said when they had been given. So a late `deploy`, `restore`, `rollback`, `secrets`, `move`, `copy`, order to the planner,
`node drain` or change to a tenant could also undo a later command, even after the client's own retry had succeeded. Two `tenant set` at once could lose one's change.

**Fix.** The client first takes a ticket, which is checked where the command takes effect. Looking whether the client is still there would only narrow the race.

| Command | Its ticket | Checked by |
|---|---|---|
| `delete` | The incarnation, read before the question on the terminal, and its release. | The node. Every later step names that incarnation. |
| A first `deploy`, `restore` | The name's last incarnation. | The catalog's transaction. |
| A later `deploy`, `rollback`, `secrets`; `move`, `copy`, orders to the planner | The incarnation, and a number from the leader, good for its term. | The leader, which refuses a number below the last that it has seen for releases, or for places. Commands that changed nothing count. |
| `tenant create`, `set`, `delete` | The record's revision. | The catalog's transaction. |
| `node drain`, and its `--undo` | The count of such commands, once all nodes are upgraded. | The catalog's transaction. |

A client that is still waiting takes a new ticket and asks again, but not of another incarnation. No stored format changes.

The rest need none. `recover`, `token revoke` and `queue --clear` name just what they act on. `exec` sends its command only once it has reached one primary.
`node revoke` is for good, and nobody learns the secret of a late `token create`.

**Cost.** One more call for each command. A failover during a deploy may have its image sent again. Clients, nodes and primaries of 5eba9b2 go without
tickets, since the only other way is to refuse them. A new node holds their `delete` to the incarnation that it knew when the client connected, or last asked for its fitness, which that client waits for.
A node that was behind then refuses once.

**Tests.** `TestALateCommandLeavesTheNextServiceOfItsNameAlone`, `TestALateFirstDeployUndoesNoDelete`, `TestALateCommandUndoesNoLaterOne`, `TestTwoChangesToATenantsTermsAtOnceBothHold`,
`TestCommandsGoThroughANodeThatHasNoTickets`, `TestThePrimaryRefusesACommandThatALaterOneHasOvertaken`.

**Review.** A tester held a `delete` back on its link, on real processes. One from the command of 5eba9b2 still erased the next service at an upgraded node, in 3 runs of 3, and in none of 3 once it was held to its connection
(`TestALateDeleteWithoutATicketLeavesTheNextServiceOfItsNameAlone`). That client follows no redirect, so it cannot be handed a ticket. One from the new command undid a later `deploy` over the same incarnation, so its ticket now has the release too
(`TestALateDeleteUndoesNoLaterRelease`). A `deploy` that changes nothing leaves no mark in the catalog, and the node checks before it stops the group, so a `delete` in doubt can still erase the incarnation that it was given for.
A node of 5eba9b2 cannot be stopped (`TestALateDeleteAtAnEarlierVersionsNodeLeavesTheNextServiceOfItsNameAlone`, an expected failure): it looks the name up itself, so what it asks of the primary is just what a fresh `delete` asks, and with `--force` it needs no answer.
The new command could prefer upgraded nodes, which has not been tried. Ordinary commands of both versions held side by side, through a failover, for a sleeping service, with a tenant's token, in a mixed cluster, and after a restore and a rebuild of the catalog.
