# Paths that a tenant chooses

**The problem.** A node opens, as root, paths that come from an image, a spec, an import or a running app. One of them followed a link out of its root, and
[showed a tenant another's state](bugs/a-link-mounted-a-directory-of-the-node.md). The check and the use were two lookups, in two different trees.

**The rule.** A tree that cannot change may be resolved by `securejoin`, and a loop is an error. A tree that an app can change is entered only by the kernel's own checks.

| Path | Can it change? | What confines it |
|---|---|---|
| Entries of an image's layers, its accounts, seeds and first state | No | `securejoin`. The last element is never followed. |
| Mount points that the runtime adds | No | `securejoin` in the image, and then an `os.Root`. |
| Sources of `/run` and `scratch` | Yes, once the app has run | Opened once, before that, by `openat2` with no links, and bound by descriptor. The overlay has `nosymfollow` too. |
| Sources of `state`, `shares`, `files` and the layer | Yes | Their mounts in the bundle have `nosymfollow`, and their names have no `..`. |
| Targets of all mounts | Yes | Libcontainer resolves them within the container's root. |
| `/dev/pts` | Not before the command runs | `pathrs.OpenInRoot`, and a check of the filesystem's type. |
| What an app has written to its root | Yes | An `os.Root`. |
| Imports and backups | No | They go into a volume, which follows no link. |

**Options.**

- `nosymfollow` alone closed both known ways, and was committed first. It leaves each start to look the source up again, so one missing flag would reopen the hole.
- To hand libcontainer `/proc/PID/fd/N` as a source was not tried. The kernel binds only from the caller's own mount namespace, so the descriptor is mounted in the bundle instead.
- The sources in `state` are not bound by descriptor. The node's own thread would wait for its own FUSE server there, and a kill of the node could then hang.
