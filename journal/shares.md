# Shares in the catalog

**The problem.** A tenant's `--instances`, and the names that `key: host` takes, were checked against a node's mirror before a deploy began.
[Deploys that raced](bugs/racing-deploys-passed-a-limit.md) all passed.

| Option | Why not |
|---|---|
| A reservation in the tenant's record, as for large disks | It ends by a timer. After a failed deploy or a lower `max`, the room would stay taken for an hour. Every command would have to remember to reserve, and services from before the upgrade would need filling in. |
| A claim key `*.HOST` beside each host's | A spec may have 50 hosts, and etcd allows 128 operations in a transaction. The keys under a host are also no range that a condition could test. |

Neither was built.

**The choice: the records are the account.** A pending release publishes its `instances` beside the hosts that it reserves. The one function that writes a
record checks any increase against the mirror, and writes a fence key. Its transaction demands that the opposing fence is no later than the mirror.
That costs no round trip, and there is nothing to repair after an upgrade or a rebuild. Hosts and keys have a fence each, so that two ordinary hosts never wait for each other.

A recovery or a restore brings a release that has reserved nothing, and that cannot be refused. Its record goes without the hosts and the room that have passed to others,
as it did for hosts already. The directory makes no more instances than the record grants.
