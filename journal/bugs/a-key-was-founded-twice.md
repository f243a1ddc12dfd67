# A key was founded twice, and four more bugs of instances

**Found by.** An independent review of instances before their release, and [their simulation](../instances.md#the-simulation).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two histories of a key answered. | A stalled founder was given up, and another made the instance. The directory then went back, and let the first finish while it was sealed. | A sealed directory finishes no founding. | `TestAFounderThatWasGivenUpCannotFinishInASealedDirectory` |
| A new key stopped as forked, with no fault at all. | Two racing nodes drew the same incarnation, which is the time in microseconds. The loser took the winner's record for its own. | A claim is also known by its founder. | `TestOneOfTheClaimsOfTheSameMicrosecondWins` |
| After a power cut during its founding, a key got 503 for good. | The census made a group ready that had one voter, and so could not restart. | It promotes only a group that has had more than f voters. | `TestAKeyCanBeUsedAfterAPowerCutDuringItsFounding` |
| A node kept the members of a deleted service's instances. | It was cut off until the name had been deployed again, and so never saw a tombstone. | Any change to a service has a node look at its instances. | `TestANodeThatMissesADeleteAndANewDeployEndsItsInstances` |
| A node that missed `delete NAME` erased its instances, which after `--force` may hold later writes. | Their tombstones read as confirmed by their groups, though none is asked. | They count as forced, so the node quarantines them. | `TestAServiceWithInstancesIsDeletedAndDeployedAgainWhileASiteIsCutOff` |

A gateway whose catalog did not know a request's host passed on a stopped instance's refusal as 404, though the key might have another. That is now always 503 (`TestAnInstanceThatHasBeenStoppedDoesNotDenyItsKey`).

A census also asked only for what nodes had on disk, so a restored directory forgot deletions that every mirror knew (`TestACensusBringsBackTheDeletionsThatNodesRemember`).
