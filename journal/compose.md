# Compose files as they are

**The problem.** A trial of 20 real Compose files gave a right spec for 10. A spec had no key for a mounted file, a user, a shared
volume or a job, and the converter dropped workers because their image exposes the web server's port.

## The measure

We chose 40 popular self-hosted apps by name, and then took one Compose file of each. Another 20 were chosen at the same time, and
not opened until the converter was written; we obtained 17 of those. No registry was used, so the ports that each image exposes
were filled in from a model's memory. The model judged each spec by reading it, and none of these apps was run. Where Docker too
needs a `.env` or a password first, we supplied one. Files that use `build` need `--image`, and count as converted.

| Files that gave a spec with all their containers, mounts and settings | Before | First run of the new converter | After its fixes |
|---|---|---|---|
| The 40 | 23 | 36 | 37 |
| The 16 unseen ones that do not need Docker's socket | not run | 11 | 12 |

Three of the 37 publish a second HTTP port, and need a path filled in before clients reach it. Of the other three, one shares a
`pid` namespace, one names no port, and one is rejected by Docker's own library.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where do mounted files travel? | As one more image in the pack. The digest, quotas, repair, backups and rollback then cover them with no new code. | In the spec, which is limited to 256 KiB and held by every node. As a layer of the image, where a state directory would hide them and they would be writable. |
| What can be shared? | Only a whole state directory. | A part of one. A container could replace the part with a link, which the next start would resolve on the node. |
| What is `init`? | The copy of the node's program that starts the container, as for `exec`. The node watches the command as well, since its connections break before the init process exits. | Shipping tini, which is C and one more file to install. |
| When does a health check run? | Only during a start, which is the only time that Compose acts on one. | Every `interval`. Each try is a process, which delays a freeze and would look like work to a service that should sleep. |
| When does a job run? | At each start, as at each `docker compose up`. | Once for a release. A job may prepare what lives only in another container's memory. |
| Does a published second port become public? | No. The draft has a `forward` rule to fill in. | Inventing a host. It has no DNS, and as the only entry of `hosts` it would become the home of browsers' sessions. |
| What gives the private address? | A veth pair with both ends inside. `BenchmarkStart` took 33 and 34 ms with it, and 38 and 37 ms without, on a busy machine, so its cost is below the noise. | A dummy interface, which we wrote first: the developers' kernel has none. An address on the loopback, which programs skip. |

The host name still resolves to 127.0.0.1, unlike Docker's, because existing sidecars listen only there and are reached by name.

## What is left

Two containers cannot listen on one port, such as two Redis servers, or nginx in front of another nginx. It was the commonest
refusal in the files that we had not seen. A network for each container would fix it, but the outbound relay, the count of a tenant's
sockets and the search for a connection's handlers all assume one network. A cheaper way, not tried: give each container a loopback
address, and move a clashing port with the `bind` and `connect` hooks of its control group.

## Wrong guesses

- That a service with no `restart` and no known port is a job. Some are servers behind nginx. So a job that fails counts as a lost sidecar, just as a server does.
- That of two services with one image, the web server is the one without a `command`. Some files have an unused base service. A published port now decides first.

## Refusing what would change

Notes proved too weak where a difference loses data or opens a port, so those cases are now refused. Each page has the options that were weighed:
[jobs](bugs/a-one-off-job-ran-at-every-start.md), [ports](bugs/a-local-port-became-public.md), [nested volumes](bugs/a-nested-volume-was-folded.md) and [names](bugs/a-proxy-called-from-the-loopback.md).
