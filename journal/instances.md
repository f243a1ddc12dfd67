# An instance for each key

**The problem.** One service has one writer. An app whose data falls apart by customer, room or document could have one writer
for each, near that key's own users, but a service for each key does not scale: every node mirrors every record, which would be 170 MB a
node at 100,000, and each needs a deploy by hand.

## The choice: the same record, in another store

An instance is an ordinary group with an ordinary record, named `shop/KEY`. Only the record's home differs. It is a row in the
**directory**, which is files in the volume of the service's own group, and a node mirrors only the rows that it holds or has used.
`Catalog.apply` sends a change to one store or the other. So founding, deleting, recovering, tombstones, contested names and the
inquiry after a restart are the code that services have, with the tests that those have had.

| Option | Why not |
|---|---|
| Rows in etcd, unmirrored | etcd may be rebuilt from the mirrors, so a missing row would prove nothing. It is also one budget for all tenants. |
| **Found first, and claim second:** each racing gateway founds a candidate, and one put-if-absent picks the winner | It saves one trip to the directory. But 70 racing gateways found 70 groups, and a candidate is a new state, with new rules for when it may be erased. |
| A leader that commits without an app | Every commit goes through the primary's pipeline. And the service's own container has a use: a release is tried there before any instance sees it. |

**Claim first** is what a first deploy does: create the record, found the group, make the record ready. That is two trips. The first is also the
look-up, since a swap that fails returns the row.
A gateway that loses the race asks the founder to tell it when it has finished.
If the founder has stopped, the gateway abandons the record. Of that and the founder's last step, the directory lets only one happen.

## A directory that has gone back

After a recovery, a restore, or a restart of all its members, a directory may lack rows, and would let a key be made twice. It stores the incarnation and
the count of restarts in which it was last whole. In any other it is sealed, until all but f sites have listed what they hold. Each member saves the
record before it joins, and an instance has 2f+1 members before it is ready.

Members learn only later that the record has become ready. The first idea was to have each report its record as ready. But a member of an abandoned founding
that had missed the news would then contest the key's true instance, and stop it. So the directory merges the records as they are, and only then makes ready
any that is still the latest of its key.

A sealed directory still tells of the instances that it has. With 70 sites, two are often down.

## Releases

The first idea was that an instance has its service's release numbers. A service that is recovered can use a number twice, and its instances would
then never get the second. So a release is known by the request that began it (`Origin`), and the numbers agree only as a convenience.

Instances do not upgrade as they wake. Only the sweep brings a release: to one instance at first, and to two more for each that succeeds. Otherwise traffic would
decide how many meet a bad release.

## What instances do without

- **Session tokens.** A client may use many keys at one host, and one token names one history. Their session reads are linearizable. The primary moves to its users anyway.
- **The gateway's cache,** since no gateway is told when an instance takes another release.
- **Queued writes and `ports`.** A spec with both is refused.

## Commands

A command that is given the service could cover its instances, leave them out, or refuse. Those that save data refuse, since a backup of the trial state would look like a backup.
Those that only inspect or move the service's own group run, and say what they leave out. A header on the admin API's response tells them, so it costs no further call.

`status` asks the directory for the count, and each node once for a tally of the instances that it leads. The difference is those without a primary. A drain goes by the node's own disk, because no mirror has every record.

## Restoring a whole service

Between the service's return and a key's, a write would make an empty instance, and the key's data could then not go back.

| Option | Why not |
|---|---|
| Keep the old directory's rows, and restore each in place | Every row would name members that are gone, and each restore would first wait for them to time out. |
| Come back with `create: explicit` | A key that is not back yet would get 404, which is a wrong answer. |

So the service comes back stopped, and so do its instances, which also spares each a start until the last sweep. The keys come from the directory as it was at the chosen time.
The archive's own list of names would also bring back instances that had been deleted on purpose.

## Gateways that go by an older spec

A deploy promises that no gateway answers by a laxer spec afterwards. It tells every node of the service's record, but telling them of each instance's would be 7 million messages for 100,000 on 70 nodes.
Instead a gateway compares the two records that it has. While the instance's is of another release, and could undercut the service's, its reads are linearizable.

## A key in a path

The first rule cleaned each reading of the decoded path, and compared the keys. `/rooms/ada/x%2Fy/../../bob` passed it, though a server that leaves `%2F` alone reads that as `/rooms/bob`.
Now any `..` segment is refused.

## The simulation

`test/inprocess` runs the real catalog, directory, instances code, hosts and gateways on a fake clock. Only etcd is stood in for. A model of the protocol alone would have run
more seeds, but most of [the bugs](bugs/a-key-was-founded-twice.md) lay where the protocol meets the rest.
In each run, gateways race for 21 keys while ten faults strike, and a quarter of the directory's messages are lost, late or repeated. A run takes 4 to 12 s of one busy core.

| Planted bug | Runs of 8 that fail | Also caught by |
|---|---|---|
| No seal | 6 | `TestADirectoryThatIsRestoredWithASiteDownFindsEveryInstance` |
| No compare in the swap | 8 | `TestAClaimThatArrivesAfterADeleteMakesNothing` |
| No promotion in the census | 0 | `TestAnInstanceThatHasAnsweredIsNotTakenForUnfinished` |

Random faults do not reach the last, since every member must miss that its record is ready. The first test that was written for it passed too, because the leader learnt that as it published its members.

A census cannot free a key that the directory lists and no node holds. That may be a deletion that was forgotten, or an instance whose disks are all lost, for which 404 would be wrong.
