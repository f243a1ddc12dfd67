# Containers and images

Figures are from one shared 32-core virtual machine with hybrid cgroups, while other work ran on it.

## Starting

libcontainer runs inside the node. A start, up to the `exec` of the app, takes 26 ms
(`go test -tags seccomp -bench Start -benchtime 100x ./internal/container`, at a load average of about 8).

The overlay is taken out of the node's mount table as soon as the container has its own copy. Each new
container copies that table, so this keeps a start independent of how many are running, and a node that dies
leaves no root mounted. The effect at thousands of containers has not been measured.

## Freezing

| Freezer | Freeze and thaw | A frozen process |
|---|---|---|
| v1 | 1.51 ms | cannot be killed until thawed |
| **v2** | **0.07 ms** | can be killed |

(`-bench Freeze -benchtime 300x`; the v1 figure with the v2 hierarchy unmounted in a private mount namespace.)

A hybrid machine has both, and libcontainer would pick v1, so `container/cgroup` drives the freezer itself.
A process that is waiting for a FUSE answer does not count as frozen, so the mount must go on serving during `Freeze`.

`Thaw` at first failed if the watchdog had got there before it. That was dropped: a cut is proved by an empty
flush pass, frozen or not, and the error could not be told from "the app is still frozen".

## Killing a container whose mount is stuck

A process whose request the FUSE server has read waits for the answer through SIGKILL. After three seconds
`Kill` aborts the connection through fusectl. The control file is opened when the container starts, because
the device number that names it can pass to another tenant's mount.
`TestKillWorksWhenTheStateMountIsStuck` holds it.

## Control groups: a wrong guess

We took a relative cgroup path to mean "beneath mine" in every hierarchy. It does on v1. On v2 libcontainer
means "beside mine", so the node first moves into a leaf of its group, which v2 requires anyway. In a hybrid
machine's v2 hierarchy it means "beneath the root". The package's own tests ran in the root group and passed;
the mistake showed when a development cluster listed no processes for a running app. The node now
bind-mounts its own group over that root, in its own mount namespace.

v1 alone and v2 alone are tested by hiding the other half of the hybrid. That v2 has no controllers, so
**limits on v2 have never run**. Where v2 cannot give them (the node shares its group, as under a login shell),
containers run without limits and the node says so at start-up.

## System calls

The filter lists what is denied, not what is allowed, so that an unknown app does not fail on a harmless new
call. `io_uring` and `clone3` report ENOSYS, on which libraries fall back. `msync(MS_SYNC)` is a no-op like
`fsync`; other forms of it are left alone, since some programs use them to probe addresses.

## Images

An image is named by the hash of its configuration, which lists the hashes of the plain layers. A manifest's
digest would differ between `docker save` and a registry, and old archives have none.

Layers are flattened once, by about 200 lines over `filepath-securejoin`. `os.Root` would not do: it refuses
absolute links, and real layers write through them (`/var/run` to `/run`). umoci was not tried.

An image is built in a staging directory, flushed with one `syncfs`, and renamed into place. A checksum of
the whole tree is checked on first use after a start; a damaged root is unpacked again from the stored pack.
Damage while the node runs is not noticed until it restarts.

## Not done

All three were done [later](tenants.md), as was a run of the limits on v2.

- Containers have only a loopback, so even a primary's app cannot call out.
- No user namespace: root in a container is the host's root, with eight capabilities and the filter.
- What an app writes to its root, `/tmp` or scratch is bounded only by the node's disk, and a container cannot
  start on a full one.
