# The ways back

A failover knows things about a state that its files do not say: that a later release has written to it, which files a failed start made, and what the app was called.
A backup and a fork begin a new release history, so they forgot all three. Each then exited 0, and served a wrong or an empty store.

## The rule

Those facts are one value, `operator.Marks`. A backup has it in its manifest, and an archive's moment has it in its history. Every restore and fork passes it through `Server.heedMarks`.
A spec that mounts other directories is refused, and is an ordinary deploy afterwards.

## A later release's writes

| Option | Result |
|---|---|
| Refuse every such state | A nightly backup of the stopped service could never be restored, nor could a fork be inspected. |
| Restore every stopped service as stopped | The manual says that a restore starts a service, and its way to change `f` relies on that. |
| Store a new mark in the history | It would miss every archive of 0.5.0. |
| Read it from the stopped releases at the history's end | Chosen. It works for old archives, and `start` accepts the writes as it always has. |

An instance is refused instead, since its service's sweep would start it again.

A field in the manifest is not enough, because an older command drops it. So such a backup also has a file among its request IDs. An older node refuses that, and a newer one refuses it if the command has sent no marks.

## An export for an older command

The first plan was to refuse a command that does not ask for layers. But 0.5.0's command reads them, and sends just what 0.4.0's does, so it would have been refused for nearly every service.
We found no entry that 0.4.0's reader refuses and 0.5.0's accepts. So both get the layers as files inside the state's tar, which is a form that an import already reads.

## What is left

- An export has only files. An import starts the app whatever wrote them, under the new service's host name.
- A backup of 0.5.0 has no marks, and its host name is taken from its spec.
- A restore of a whole service forgets that a release had halted.
- 0.4.0's `deploy --import` passes over layers that lie beside its directory, and no node can tell.
- Under another key, an app can miss a store that is named by a hash of the old one. The restore only warns of that.
