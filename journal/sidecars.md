# Sidecars and several directories

Of 312 published templates of self-hosted apps, 35% are one container with one volume. Most of the others are an app and its database.
[docs/reference/containers.md](../docs/reference/containers.md#sidecars) says what was built for those. The choices below were made by argument: only the chosen option was built, and none was timed.

## One volume

A volume for each directory would need a cut that spans several mounts, and several versions in every token, entry and copy. Instead each
directory is a subdirectory of the one volume, bound into its container from the one FUSE mount. Cuts, lock reports and the rules for readers
belong to the mount, so none of that code changed.

The price is that the kernel resolves those subdirectories outside the container, where a symbolic link would lead to the host. An import could plant
one, and so could a release that owns `/a` before the next one mounts `/a/b`. The node must not ask its own mount, so package `layout` checks each
path in the volume, when the directory is first named.

A single directory is still the volume's root, so existing volumes and older nodes are unaffected. Adding a second one renames the root's entries
into a subdirectory, in the trial start's first cut (I12). Going back would leave the other directories no place, so the volume stays nested.
An import and a restore do not have a service's history, so [the spec's text says so](bugs/a-second-directory-could-not-be-rolled-back.md).

## One digest

A release names one digest, and so do the catalog, the transfer between nodes, retention, the tenant's terms and the backup format. A list of digests
would have changed all six. Instead a pack may begin with an index of several images, whose hash is the digest. An older node refuses such a pack, so it
cannot run the app without its database. The price is that each release stores and sends the database's image again.

## One control group, and the app's namespaces

Freezing the containers in turn would let one run while another is stopped. They are children of one control group, so one write freezes or kills them all.
That group also has the limits, which keeps a tenant's terms true without a sum over containers. An app without sidecars has no extra level.

No extra process holds the shared network. The app's container is created first and waits before its command, as a standby's does, and the sidecars join its
namespaces. They join the user namespace too, because only the owner of a network namespace may mount its `/sys`.

## A graceful stop

SIGTERM comes after the drain, so no write is cut short by it. A drained primary takes no more cuts, so the pipeline has an input that asks for one more with the
gate still shut. That cut is a change to the files, which counts as use: it would have woken a service that was falling asleep, every time. The leader's member now ignores it.

A sidecar has a grace of its own, since an app that ignores SIGTERM would otherwise use up its database's. The whole is bounded at twice the grace.

## Found on the way

`restore --name` rewrote the spec through a map, which sorted its keys. That was harmless until the order of sidecars mattered.
