# Known defects and missed targets

Each entry gives its evidence, and what to try next where we have an idea.
An entry leaves this page when a test or a benchmark shows that it is gone.

Bugs are under [Promises and availability](#promises-and-availability) and [Security](#security). The sections from [Overload](#overload) on are missed speeds, and notes on the code.
Their figures for `linearizable` reads and for streams were measured with leases, and [such waits are now longer](fixes-cost.md#reads-without-leases).

What no fix could cover is not listed here. [The fault model](../docs/guarantees.md#what-driftwell-survives) states it, and [a page of the journal](assumptions.md) links to the proofs.

## Promises and availability

### Starts

- **A start that has been cut and hangs [is never killed](uncut-starts.md#a-start-that-runs-out-of-time),** where 0.4.0 tried again: `TestAStartThatHasCalledOutAndHangsIsTriedAgain`. To try: kill it if it has removed or rewritten nothing that the last run wrote as it stopped.
- **A start that has made a call can lose the save that it consumed, if its node crashes:** `TestASaveOutlivesAFailoverInAStartThatHasCalledOut`. [The call must rest on committed state](uncut-starts.md#what-is-left), as an attempt showed.
- **A first deploy that fails [is undone after a call](bugs/a-call-left-on-a-state-that-was-given-up.md):** `TestANewServiceIsKeptIfItFailsAfterACall`. To try: make its founding final at the first call, as an instance's is.
- **A failover [ends a release's trial](bugs/a-failed-release-changed-the-service-it-uses.md), so its calls to `uses` no longer wait:** `TestAReleaseThatWasNeverHealthyCallsNoServiceAfterAFailover`. To try: record in the history that it has yet to be healthy.
- **A release that has taken over at its call, and then fails, [does not always go back](outbound-calls.md#starts):** `TestAnInstanceGoesBackFromAReleaseThatTookOverAndFailed`. The test has instances, and not moved files or `--fresh`. No cure was built.

### Deploys and ways back

- **The checks of a deploy [miss some files of a layer](what-a-deploy-keeps.md#what-it-misses):** `TestAShortValueIsNoticedInAFileThatEachStartChanges`, `TestStaleFilesDoNotComeBackBesideAWriteByASlowClock`, `TestANewModeOfAFileHoldsUpANewImage`.
  No test has an encoded value, or a file that a marker skips. To try for the clocks: compare versions of the volume.
- **New settings can [replace a file of the image that is part of a store](bugs/a-changed-variable-tore-a-store.md):** `TestAFileOfTheImageMayBePartOfAStoreWhateverItsName`. Only its name tells it from a template. To refuse beside any data would stop most changes of a secret.
- **A sidecar that nothing waits for [is not judged by itself](bugs/one-containers-finds-excused-another.md):** `TestASidecarThatNothingWaitsForMayNotIgnoreItsData`. It may not have started by the time that the release is healthy.
- **A sound rollback was once refused for ignoring its data,** in `TestAComposeFilesPasswordsAndJobs`. 32 more runs passed, and so did 32 of 0.5.0. By reading, and not proved: a worker that nothing waits for opened its file before one release was healthy, and after the next was. No test forces that order yet. To try: count no finds of such a sidecar, in either start.
- **An export and a backup of 0.5.0 [do not say that they have a later release's writes](ways-back.md#what-is-left):** `TestAnImportStartsNoOldCodeOnALaterReleasesWrites`. The test has an export. Nothing in such a backup could show it. In mid-upgrade, a primary of 0.5.0 exports as that release did.
- **A restore of a whole service forgets that a release had halted:** `TestARestoredServiceKnowsThatItsReleaseHadHalted`. It begins a new directory and a new history. By reading, `rollback` then finds no earlier release.
- **A rollback across the upgrade [can withhold a variable](withheld-secrets.md):** `TestAReleaseFromBeforeTheUpgradeGetsItsVariableBack`. A release that was superseded before version 6 keeps no names of secrets.

### An app's files

- **In a layer, a hard link goes stale, and a file is missing while a rename replaces it:** `TestAHardLinkInALayerOutlivesItsFirstName`, `TestAFileInALayerIsFoundWhileARenameReplacesIt`.
  An overlay keeps one upper name for each file, FUSE looks that name up again, and the overlay turns any difference into `ESTALE`. The mount cannot tell that from a new lookup, so to answer with the old file would bring deleted names back.
  To refuse `link` would break the apps that link and never meet the bug. To try: have the mount serve the union of image and layer itself.
- **A copied-up file becomes another one when its name is reclaimed,** so a watch on it hears no more: `TestAChangedFileOfTheImageStaysTheSameFileWhenMemoryIsShort`. The mount stores its origin [empty](overlay-upper.md). The same cure would end this.
- **At its quota an app cannot remove a file of its image,** since the overlay's whiteout counts as a new file: `TestAFileOfTheImageCanBeRemovedAtAFullQuota`. To try: let whiteouts in `work` pass the quota, since the image's names bound them.
- **A deleted file keeps its room until the next pass,** since the flusher has it open: `TestTheRoomOfADeletedFileIsFreeAtOnce`. To try: have the flusher let go before a call is refused.
- **An app can read a damaged file of its image:** `TestAnAppNeverReadsADamagedFileOfItsImage`. A mount that served the union could read through [`Image.Checked`](sums-of-an-image.md).
- **Under `hold: sync`, a signal can fail a sync:** `TestNoSignalFailsAHeldSync`. [Each known cure gives up what that hold is for, or failed](hold-sync.md#signals).
- **Ceaseless stores through `mmap` still need the freezer,** which interrupts calls: `TestCeaselessStoresInterruptNoCall`. [Two other ways failed](stilling.md#what-still-needs-the-freezer).

### Former members

- **Without the catalog a group replaces at most f voters** ([why](former-members.md#the-choice)). `status` says so. Voters that have restarted [wait for it too](bugs/voters-wait-for-the-catalog.md).
- [A true `node vouch` can fail](bugs/a-true-word-failed-after-a-voters-return.md) if a voter is lost as another returns.
- [A crash can defeat a passing vote's rescue](bugs/a-crash-elsewhere-defeated-a-passing-votes-rescue.md).

### Recoveries and the catalog

- **A host gets 503 at a node that lacks the catalog, if a peer passes it a stale record that claims the host too.** [Nothing orders the records of two names](sealed-catalog.md).
  It [asks its peers for later records](bugs/a-stale-record-held-up-a-host.md), so this lasts only while none has one: `TestAHostIsServedThoughAStaleRecordClaimsIt`.
- **A restarted catalog gives out no name until most nodes have answered:** `TestARestartedCatalogTakesADeployWhileOneOfTwoNodesIsDown`. [It cannot tell a restart from a restore](bugs/a-catalog-that-is-restored-without-notice.md).
- **A mirror from before a recovery brings back the record of a service whose tombstone ee1446f wrote without its ancestors:** `TestAnOldRecordDoesNotOutrankATombstoneThatHasLostItsAncestors`.
  The name then gets 503 until it is deleted again. To let such a tombstone win [would stop a service that a restore has brought back](bugs/hearsay-outranked-a-tombstone.md).

### Instances

- [After a power cut, one node that stays down stops all new keys](bugs/a-power-cut-and-a-lost-node-stop-new-keys.md).
  So did a failover after a power cut and then a rolling restart, in 2 of 15 runs in virtual time.
- [A failover after a power cut that has healed](bugs/a-healed-power-cut-stopped-new-keys-later.md) can stop new keys too, and so does [one of only 2f+1 sites](bugs/one-site-down-of-three-refused-new-keys.md).
- A census after a doubtful restart can make ready a founding that had more than f voters and has since lost its quorum for good. That key gets 503 until `recover` or `delete --force`.
  Its survivors cannot show that it never answered. They could if every member saved the ready record before the first request, which would cost each new key a round trip and a sync.

### The archive

- By reading, a copy under another name can still refuse a key that its original passes on, [if the gateway that made it had seen no response since before the restore](bugs/a-restored-copy-refused-its-originals-keys.md).
- [The pins of a first base](stand-ins.md) are in memory, so a restart of every copy leaves a gap. To pin again after a restart cured three cases of eight, and was not kept.
- [Only a leader stores a release](stand-ins.md#the-end), so a quarantined copy cannot archive the writes of one that the store lacks: `TestTheWritesOfAReleaseFromDuringAnOutageAreArchivedFromQuarantine`.
- `archive check` prints the gaps that restarts left before `upgrade finish`, but not the seconds before each crash of that time. A restore to those is refused.
- A primary whose node lacks `--archive` says so, but does not hand over to a member that has it.

### Queued writes

- Sites that all reboot while they are cut off from the primary take no queued writes until they reach it, since [none knows its stamp's age](stamps.md).
  A `Location` that named the accepting node cured only part of that, and differed for a retry.

### Requests

- **A reader can show half of background work:** `TestNoReaderIsShownHalfOfABackgroundJob`. [A bare server need not](stated-limits.md#what-stays-a-known-issue), and [no cut shows such work](hiding-work.md#what-remains). [One cure was built](hiding-work.md#an-attempt-all-the-same), and not kept.
- **On a kernel without BTF, an answer with neither a length nor chunks is taken for cut short if the app opens some 4,000 lasting connections while it runs:** `TestAWholeAnswerIsNotDoubtedAmidThousandsOfConnectionsWithoutBTF`.
  [The fix needs BTF](bugs/an-apps-own-connections-hid-a-killing.md), and `driftwell doctor` says if that is missing.
- **A long poll that is run again late gets 503 at [the bound on a request's wait](bugs/an-old-long-poll-was-not-run-again.md):** `TestALongPollThatIsMovedLateHasTimeToRunAgain`.
- **A browser can still lose the app's cookies** if some 180 overlapping answers, of as many versions, reach it from ten or more gateways and each gateway's in reverse order:
  `TestAnswersFromManyGatewaysInReverseLeaveFewCookies`. [The only cure would send a busy service's reads to its primary](bugs/sessions-logged-browsers-out.md). One name for all tokens gave a wrong answer.
- A listen queue's first overflow [can still leave a write in doubt](bugs/a-full-listen-queue-left-a-write-in-doubt.md): `TestAHandshakeThatLosesAQueuesFirstOverflowIsBegunAgain`.

### Disks

- [`queue.unread`](bugs/nobody-was-told-of-a-log-that-was-set-aside.md) keeps a deleted service's writes while a neighbour may need it: `TestADeletionErasesQueuedWritesFromADamagedLogThatANeighbourShares`. To try: a key for each service.
- **Shares of a short disk [do not bound running writes, or those with no request](shared-disks.md#what-is-still-not-bounded):** `TestLargeWritesThatBeginTogetherLeaveADiskItsFloor`. The test has only the first kind. A request does not say how much it will write.
- **A hung disk costs 10 to 13 s where [no early verdict](hung-disks.md#an-early-verdict) applies, and a very slow one about half a minute.** One file that hangs then costs 20 s or more. It always takes the whole node down. A node that has
  withdrawn forwards no requests. Next: measure probes on throttled volumes to shorten the timeout ([hung-disks.md](hung-disks.md)).
- **A member that has had to leave for a full disk [returns only if its own log or a replaced copy has the room](bugs/a-member-never-truncated-the-log-that-filled-its-disk.md).** It cannot catch up with a state that has shrunk.
  A fast writer may still fill a replica's disk while its replacement is being copied. Images, spool and queue [still have fixed reserves](disk-account.md).
- **A killed write's bytes can vanish if the kernel sent it through its cache [with no word](bugs/a-failed-write-stayed-in-the-cache.md#open-calls):** `TestAKilledWriteThatGaveNoWordIsNoticed`. That is left only where the tracepoint `fuse_request_send` cannot be used. To try: read the types of a FUSE module too.
- **A killed write to a set-ID file restarts the primary,** which the tests at d08790f1 did not allow: `TestAKilledWriteToASetIDFileNeedsNoRestart`. Without the restart [its bytes can vanish](bugs/a-failed-write-stayed-in-the-cache.md#open-calls).
- **A stat can meet the old ctime of a renamed directory, or of a symlink, pipe or socket that has lost one of several names:** `TestTheKernelHasTheNewCtime`. [The fix for other files](bugs/a-stat-met-attributes-that-were-half-stored.md) makes work that changes many names take up to twice as long.
- **By reading, a rename can still [detach a mount beneath the directory](bugs/a-rename-detached-a-mount.md).**
- **A reader's write that a kill withdraws** is not noticed as tampering. [A primary's is found while it is cached](bugs/a-failed-write-stayed-in-the-cache.md).
- **Writes still stop if a copy is lost and no node can hold another**, once the log has filled the smallest disk. I7 leaves no way out; `status`
  warns beforehand. A copy that barely fits leaves its node too little room for new images, and perhaps to take writes as the primary.

### Nodes and apps

- **A voter that is restored with its memory can lose a write, if nobody within reach knows of its later self:** `TestAVoterWhoseMemoryIsRestoredUnseenLosesNothing`. [Boot clocks now expose most restores](restored-memory.md#kept-compare-boot-clocks). To try for the rest: have peers keep their count of pongs on disk.
- **A reboot needs every holder of its proof:** `TestARebootOutlivesTheLossOfItsProofsHolder`. [Any cure lets an old disk vote](bugs/a-clean-restart-needed-its-one-holder.md), as does one for [a node that is cut off as it stops](bugs/a-clean-restart-left-no-proof.md#what-remains).
- **A write that hangs costs a service its live readers until the app next starts,** as one whose connection the app drops does. If the app never lets go of it, readers are shown nothing for five minutes, and then the app is restarted.
- **A reaper that the app kills leaves its command to process 1:** `TestNothingOfACommandWhoseReaperIsKilledPassesToTheFirstProcess`. The kernel gives orphans only to a process of their own pid namespace,
  and root in the container can kill any of those. A namespace for each command would hide the app's processes from it.
- **Zeros that were written before the upgrade from 5eba9b2 are not charged** (`TestRoomThatWasMadeBeforeTheUpgradeCanBeFilled`). At its quota an app can fill only 64 MiB of them, so such a PostgreSQL may not start
  until a deploy raises `resources.disk`. Nothing is lost. They were stored as holes, so [no fix can tell them from a sparse file's](bugs/imported-zeros-were-not-room.md).
- **A file lease that its app does not give up can still hold up answers for 45 s,** [if the app's stores race its zeroing of part of a block](bugs/a-lease-held-up-every-answer.md): `TestACutDoesNotWaitForALeaseAfterAStoreThatRacedAZeroing`.
- **Each write at an offset of 16 TiB or more still restarts the primary once,** and the writes beside it are refused. [A limit on the size of files would keep some apps from starting](bugs/one-write-at-16-tib-kept-ending-the-primary.md).
  By reading, seccomp cannot refuse such offsets either, since directories and `/proc/PID/mem` use them. That leaves a format with larger files: `TestAWritePastTheLargestFileFailsOnlyItself`.
- **An app at its quota [cannot start](bugs/mariadb-at-its-quota-never-started-again.md) if that takes over 32 MiB, or half of the quota,** or if its earlier starts have used up the overdraft. A deploy with a larger `resources.disk` mends it.
  `TestAStartHasRoomWhateverEarlierStartsHaveTaken` shows the second. To lend without a bound would void the quota.
- A flood past the quota [still leaves a few of its neighbours in doubt](quota-floods.md#left).
- `export` fails if the target's filesystem cannot hold a file, such as a sparse one of 16 TiB on ext4. It says so once it comes to that file, and removes what it had written. `backup` has no such limit.

## Security

[Floods that remain](bugs/floods-that-remain.md) and [leaks that remain](bugs/leaks-that-remain.md) say what was tried for those that have a test.

- **Strangers with many addresses can still fill a service's queue of writes,** since the app checks credentials only at delivery. It takes [some hundreds](bugs/a-few-addresses-filled-a-queue-or-a-ledger.md): `TestManyAddressesCannotFillTheQueue`.
  Writes that reuse a key keep their room until the owner clears them. To try: keep only the head of those, beyond the first few.
- **With readers, long polls at ever new paths can still fill a reader and restart it,** once in five minutes from each public address and without limit from a private one ([more](bugs/one-clients-long-polls-kept-a-reader-restarting.md)). Other reads there then wait for about a second and go to the primary, or are refused: `TestABurstOfLongPollsLeavesAReaderRoomForOthers`.
- Clients with 32 long polls or more share one queue, so a stranger can get an office's reads refused. Their overload is refused as `full`, which no gateway throttles, and that includes all reads from an unnamed load balancer.
  Streams that are opened by `POST` after long polls can still use up the app's descriptors, if they come from a private address, or from another than the polls.
- An idle stream whose last burst exactly filled a read buffer keeps 32 KiB for it, uncharged. An app that echoes lets its client arrange that, for up to three buffers at the primary.
- A streamed answer to a write is never ended for the room that it takes, since the app may still be working. So [over a thousand](bugs/stalled-post-downloads-filled-the-spool.md) stalled clients of a large `POST` download without a length can use up their service's share of the spool.
- **Tenants' shares of memory can be outrun.** Two or more tenants that allocate gigabytes within a tenth of a second, or one on a machine that is nearly full, make the kernel choose
  among all tenants' processes, and it kills the largest. This is by reasoning. Two tenants together can also use up the processes of all. The shares cannot be configured.
- **A tenant can fill the kernel's pool of memory for TCP for a moment,** about once a minute at each node: until the node next looks, and for up to 3 s more if its app is stuck on its mount.
  To try: `net.core.bypass_prot_mem` in containers, on kernels that have it.
- **About fifty addresses can still get an app stopped by filling sockets that it does not read,** on a node of 16 GiB and by calculation: each may add 4 MiB [once they are crowded](../docs/reference/connections.md#bounds).
  While a stranger keeps them crowded, an unnamed load balancer's clients share one such allowance, and its WebSockets use that up even if the app reads them. To try: ask the kernel what each socket holds.
  Connections that the app has not accepted are outside this rule, and so is an app that answers a request and then neither reads nor closes its connection.
  Any client's WebSockets count even after they have closed, so one that has sent 256 KiB on each of 16 has its bodies refused until the crowding ends.
- By reading, a write with `O_DIRECT` from a mapped file still pins those pages for as long as it takes, which is long only while the app's own mount is slow. They may be [a neighbour's](bugs/a-tenant-pinned-its-neighbours-pages.md), if both run one image. To try: an unpacked image for each tenant.
- The process that answers a tenant's `sendfile` has not run on a kernel that [can lose an answer](bugs/a-signal-could-make-sendfile-send-bytes-twice.md). That its remedy works there is known from the kernel's source alone.
- Clients may have half of a node's descriptors and apps three eighths. The spool's files and strangers at the admin and peer ports come out of the last eighth, so by calculation several floods at once can still use up a limit of 65,536.
- Names that the kernel has cached for an app count as its memory, though they could be dropped.
- **A tenant can still fill a disk until it is short.** [Each tenant may then add only 32 MiB](../docs/reference/security.md#a-filling-disk), its logs included. A tenant that has nothing on the node yet may find only 72 MiB for its image.
  A tenant that is [held at its floor](bugs/a-tenants-burst-took-a-neighbours-room.md) still gains 8 MiB every 20 s. What its apps have written and no cut has logged is not limited by that floor.
  All this needs a disk about as small as the tenant's terms, or one that others have nearly filled. The node looks only now and then.
  Scratch does not count towards a tenant's earlier limit, and any tenant that fills a disk can get scratch beyond a sixteenth of it taken back from others. To try: scale the limit with the size of the disk.
- **An app that is within all its limits can be stopped,** by reading. When all tenants pass their share of memory, sockets or scratch, the one with the most pays, and another can bring that about by holding a little less.
  For memory that takes a node whose other tenants hold over a quarter of it. An app with 97% of its memory in use is stopped if it rereads the other 3% within 2 s, even if it answers well enough.
- **Two tenants that each have 13 GiB or more at a node give way at about the same time,** and a smaller tenant can take the room of a larger one. An image counts only once it is stored. Placement does not know how much room a tenant's image must leave.
  Scratch is looked at ten times a second, so a fast writer can pass its limit for a moment at each start, and a neighbour's writes may be refused until that is given back.
  A tenant's [earlier limit](../docs/reference/security.md#a-filling-disk) has been tested with made-up sizes only, and its writes are refused as `the node's disk is full`.
- The node's own sockets are cut back to a quarter of that pool only once a second. That leaves out connections between nodes, those to the operator's apps for writes' streams, and closed ones whose last 64 KiB are unsent.
  It has been tested with a small limit, and never against a pool that was really full.
- By reading, [the quarter of a disk's last room that a tenant's images and imports leave](bugs/a-tenant-took-the-last-room-for-deploys.md) may be too little for another's deploy. An image that a node fetches for a copy need not leave it.
- By reading, tenants still share [an ACME authority's limit for one domain](bugs/a-tenant-used-up-the-acme-account.md), such as the cluster's, and a node's pace of about one new order a second.
- **Some things are bounded and not shared fairly:** one service's requests between its clients. [test/input-bounds.md](../test/input-bounds.md)
  lists them. A tenant's exports are [bounded by number, and not by bytes](bugs/a-tenants-exports-were-not-bounded.md).
- **A link's bandwidth and the log's pace are shared by service, not by tenant,** so a tenant with more services gets more of them.
  Strangers who flood the services of several tenants can still empty a pool.
- A service that fills a pool leaves another of the same tenant, or of the operator, about 9% of it, where it left 16% before pools were shared by tenant.
  `TestAServiceThatFillsTheSpoolLeavesRoomForOthers` asks for an eighth, so it now uses two tenants.
- By reading, an unfinished head on an HTTP/2 connection that has another stream open is not counted, though each such stream is. A gateway bounds the long heads that it forwards, but a primary
  does not weigh those that reach it from all gateways. A load balancer's connections are not closed for too many trailers or abandoned streams, so it must bound those itself.
- Images that were sent before `--all-images` existed are not counted against it.
- A tenant's share of a node's heap leaves out copies that are being fetched, old versions that readers hold, and what each service under a flood has [on its way](bounds.md#not-solved).
  Placement does not know of the shares, so a repair may choose a node at which the copy then stops. A release that takes over an hour outlasts its reservation as a large service ([why](abuse.md#the-heap-of-all-of-a-tenants-services)).
- Strangers at thousands of addresses can get nodes' connections to the catalog closed, since its ports tell clients apart only by address.
- Stalled bodies may always keep 64 MiB of the spool, so on a disk with little more room they can get other large bodies refused.
- An app may take a field that [no list of ours](bugs/a-client-could-choose-its-address.md) has for its client's address.
- Clients at some dozens of addresses can together fill a service's ledger with keys.
- The ledger's charges to clients are in the primary's memory, so after a failover a client can take its share of what is left again. Of the last sixteenth that is 1/64 in saved responses, and still four fifths in keys.

### Images and restores

- **A site that is given up keeps its images:** `TestASiteThatIsGivenUpErasesTheServicesImages`. Every node keeps what any record names. To try: drop them once the members have the images that a rollback needs.
- **A restore leaves old settings in a layer's files:** `TestARestoreGivesItsSecretsToTheFilesOfALayer`. It promotes its release with no private starts. To try: restore with the moment's own settings, stopped, and then roll out the new ones.
- **A secret that a backup never knew becomes a variable:** `TestASecretThatABackupNeverKnewReachesNoContainer`. To try: withhold those that it does not name, unless the restore has `--spec`.
- **`init --compose` leaves a password inside a longer text:** `TestAPasswordInsideALongerTextBecomesAReference`. To replace every match [cut passwords out of paths](bugs/init-cut-a-password-out-of-a-path.md).
- **A forged release history takes over 2,000 times its size to read:** `TestAForgedHistoryTakesLittleMoreMemoryThanItsSize`. To try: count its objects before decoding, with a bound that no real history can reach.

## Overload

- **Refusals can take half of a small node's CPU.** With one core for a gateway and its app, Quaystall's useful answers are 69–99% of its capacity at twice that load, and 38–52% at four times ([the runs, and the roofline](demand.md#timed-again)). On a host that withholds CPU, `fair/demand` may do worse than what it replaced.
  A node that serves HTTPS lacks the cheaper refusals. Nodes of two cores were last measured [before the window](overload.md#with-two-cores).
- [Refusals of many small services](bugs/many-small-services-saturated-a-node.md) are tested only in virtual time. Whether they end the fleet's overload after the loss of a site is not known.
- Live readers may still restart in an overload of a one-core node. Since they were given longer to drain, **one was started in 6 overloads** on one core, and none in 27 on two. That is too few to show a gain.
- **A failover at 80% of one core takes 8 s or more to pass at `linearizable`,** since [attempts that are left cost the spare CPU](demand.md#why-a-failover-at-80-still-does-not-pass). The reader that restarts at a failover is slow for seconds, so its reads wait for the primary's cuts.
- While a primary is near its capacity, reads move between it and a nearby copy about once a second, and waits swing with them. **The reopening app's waits were not normal again after a stall in three runs of four.**
- **Only keyed writes are counted exactly once in demand.** Other requests are estimated from those. Where clients send no keys, requests count where they
  are answered, and refused ones are left out. The counting is tested without a cluster.
- An app that takes 100 ms or more for each request in turn is given 32 at first, and again after each move.
- **In a storm of wakes, the other services' p99 rises 3 to 5 times,** against a target of 2 ([the runs](storms.md#falling-asleep-in-turn)).
- **In the model, a wake into 3× does nothing useful for up to 12 s.** To try: [turn the window on during a wake, but not an election](bugs/a-wake-into-an-overload-collapsed.md).
- **Four of the window's model tests miss with some seeds, and five deserters get a visitor refused.** [Each has an expected failure](demand.md#the-misses-traced). To try for the slow app: tell the lane of requests whose clients left while they were in the app.
- A node that has handed over as it stops often logs `stopping without a handover`, because success ends the context first.
- The bottlenecks `disk` and `link` are tested only with made-up counters. A slow disk at another member is reported as `link`.

## Failovers and moves

- **Between sites 10 ms apart a handover stops writes for 94 to 169 ms, where the target is 70.** Most of that is the app's own stop and start ([figures](new-primary.md)). The rules for busy targets have not been measured under load, nor at 8 GiB.
- **Loss only on the way to a node gets no [verdict](limping.md),** since each sender sees one bad link: `TestANodeThatLosesOnlyWhatIsSentToItLimps`. `dev lose` cannot make such loss.
- **The [rules for flights and lent votes](fleeing.md) have not run on real hosts.** Nor have [their later changes](bad-seconds.md). The price of a flight is a constant, though an app that is slow to start costs more. A failover still goes far while a copy has lent its vote.
- **A move at the peak can overload a node.** On [one day](main-job.md#after-cheaper-deltas-and-the-rules-for-noisy-hosts), 4,198 attempts failed around moves. All three `overloaded` events followed the flights at 15 and 1,254 s.
  Two were at the old primary's node, within a second of the handover, so its reader may have been given more reads than a starved machine could take. Nodes refused 1,353 requests.
  The rest were presumably refused by gateways: the report does not count failures by move or by cause. Why the first of those flights left a backlog for 15 s is not known.
- **A stall of the primary's disk seems to reach clients in full.** On that day the writes' p99 was 655 ms at 1,540 s, with no event in any log. The primary lost only 2% to its host, but waited for I/O for 9% of the time, against the usual 2%.
  Its near voter was calm. The 257 ms of the next stretch were a planned move over 170 ms.
- An app that was started early keeps its memory after its service has gone to sleep, until the standby's lease of 150 s ends.
- An app with sidecars, `scratch` inside its state, or several state directories is [not started early](early-start.md).
- **A clean stop fails clients (P54) if what the app saves as it stops takes longer than they wait to reach the next primary:** `TestACleanStopFailsNoClientThoughADumpCrossesNarrowLinks`. [No primary may start without it](bugs/a-stop-sent-a-dump-many-times.md).
- **Losing the leader too, as a vote passes within a lost site, stops the service:** `TestWritesGoOnIfTheLeaderIsLostTooAsAVotePasses`. To try: [let the other sites elect](passing-votes.md).
  The two votes can also stay until the catalog returns, if a new primary knows of too old a record to take either away, or the one that could go is a primary that cannot hand over. `status` then says that the service is not redundant.
- **A [standby](standby.md) cannot learn of reads that hit the primary's cache.** A first primary caches the imported files that its app opens, so with no readers its successor is
  warmed only with what is written. A standby also pins at most 1,024 files, moves the ctime of those that change, and has no container for a service with `scratch` inside its state, or several directories, whose failover must also create the containers.
  Its gain at 8 GiB has been measured in one run, and not in turn with ee1446f.
- A handover drops its swap of voters if, during the drain, the floor rises past what the incoming voter has acknowledged. The new primary's first commits
  then wait for distant voters. To try: hold the floor back during a move.
- A copy that reuses a retained one's blocks must read them all for its delta index before it becomes the primary, which takes 18 s at 8 GiB. Next: index them as they are salvaged.
- **A copy across an ocean takes 1.4 to 1.5 times the link's time,** against a target of 1.3, and longer if its source is a busy primary, since it [yields to losses](repair.md#heeding-loss).
  Most of those come from its own bursts. To try: pace the sender's sockets. Two copies from one busy source [took 2 and 2.6 times](repair.md#two-copies-that-took-140-and-180-s).
- A primary whose first stall in 10 minutes lasts over 300 to 450 ms is failed over ([the trade-off](liveness.md#suspecting-a-peer-before-it-is-down)).
- **In one run of three, waits were normal only 2.1 to 2.6 s after a move,** against a target of 2, and reads beside the new primary had a p99 excess of up to 0.9 s
  ([the runs](handover.md#three-moves-and-three-power-losses)). Readers have since [kept their caches](warm-readers.md), which is not measured at 8 GiB. A slow app's reader, and the first after a deploy, still start cold.
- **`session` reads at other copies had a p99 excess of up to 120 ms through a move and 337 ms through a failover,** against a target of 50. Those were on a busy host, and an earlier run's worst was 67. Every live reader of a SQLite app
  still [restarts](readers.md#what-a-restart-costs), and an app that starts more slowly keeps its fresh reads waiting longer.
- **Where the busy continent loses its only copy, its backlog lasted 4.3, 5.2 and 10.6 s,** against a target of 4 ([the run](handover.md#a-third-run)). Writes were normal after 3 s, and the rest is reads that now cross an ocean.
  To try: let a gateway give up sooner on a reader whose node is suspected, and trace the longest of the three.
- Writes without a key that are sent to a lost node's own gateway, in the second before its health check fails, get no answer. Their clients cannot tell whether they ran.
- Nothing gives the primary's writes priority on the disk, since [`ioprio_set` gained nothing](repair.md#priority-on-the-disk) on virtual disks. A copy that arrives faster than its disk can take delays
  that node's logs. Write p99 during a copy was no worse in one run, and 37 ms worse in another whose hosts grew busier meanwhile.

## Cost of a request

- **Extended attributes cost every app up to a fifth more requests to the mount** if it makes many files, as SQLite does with a rollback journal ([file-metadata.md](file-metadata.md)).
- **At 8 GiB the primary's machine takes about as much CPU as at ee1446f:** 4% less at `linearizable` and 4% more at `session`, against aims of a half and a third less
  ([cost.md](cost.md#results)). Its writes wait far less. Its node takes nearly twice what its containers do.
- **Copies and other bulk between nodes take nearly twice the CPU of plain TLS,** because they [go through gRPC](deletions.md#grpc-between-nodes), which older nodes require.
- **The steady p99 excess of writes is 27 to 30 ms on separate 8-core machines at 8 GiB, and 45 to 60 when their host is busy,** against a target of 25 ([tail.md](tail.md)).
  With eight copies on one machine it was 65 to 250 ms, which was not traced. Next: time the logs' syncs there, while the volumes' checkpoints share their disk.
- **9,000 requests a second leave nothing to spare.** An 8-core primary answered all of 8,750 at both levels, with a writes' p99 excess of up to 0.5 s. On a busy host, with all of 9,000 entering at
  its own gateway, it answered 8,000, and the clients, limited to 900 at a time, could not send the rest.
- **At 64 GB, a failover 15 s after the import left 5,361 writes unanswered,** because both primaries were cold ([large.md](large.md)). The likely cause is fixed (`TestOnlyTheFilesThatTheAppOpensUseUpTheRoomForHotBlocks`), and the run has not been repeated.
- A primary that wakes with no standby is warmed only if its volume's index tells of recent changes. If not, it takes some 25 s to catch up with the peak.
- **Half of the linearizable reads still run on the primary's machine** at the peak, those that enter at its own site ([read-index.md](read-index.md)).
  They leave only once requests queue there. Next: a second copy at the primary's site, which would take them at no cost in time.
- **A warm small file takes over four times as long to read as on a plain directory,** against a target of three. All of it is the one round trip for the open
  ([why it is still made](capture.md#round-trips-for-a-small-file)). Under the race detector 20,000 files take 2 to 3 s, so the soak's audit has a margin of only about two.
  [Other file work](file-work.md) is bound by round trips too.
- **A failover in a flood of writes can leave dozens in doubt,** since cuts during a burst list all that admission has let into the app ([short-gates.md](short-gates.md#bursts-and-doubts)).
- **With live readers, each cut still reports the locks of every open file** ([idle-files.md](idle-files.md)). `st_dev` [changes with each mount](file-work.md#what-programs-expect).
- **An app that opens SQLite for each request, with a rollback journal,** makes [17 round trips for each write](capture.md#round-trips-for-a-rollback-journal), and
  reaches 0.30 of the bare rate, against a target of 0.6. At ee1446f it reached 0.34, and that last tenth is not explained. [No way of waiting](round-trips.md)
  for requests reaches either target. To try: FUSE over io_uring, on a machine that has it switched on.

## Placement and the main job

- **With every host withholding 10%, writes' p99 excess is 108 to 127 ms,** against a target of 100 ([the runs](starved-machines.md#what-it-gains)). A primary whose writes alone fill its machine still forwards its own clients' reads.
- **The reference day misses its score and its means** ([the figures](../docs/performance.md#a-whole-day), and [their causes](where-the-time-goes.md#after-the-work-on-failovers)).
  A primary that starts cold at the peak, on a host that withholds a third, can refuse writes for over a minute, and the planner begins copies meanwhile.
- A `.env` file whose lines end in CR alone is read as one value. A spec refuses `TRUE`. A malformed `--requests` file gives an error that names a Go type.
- **On a 70 s day the mean at `session` is still 18% worse than at ee1446f,** and the run takes 8% more CPU ([the runs](earlier-figures.md#against-earlier-versions)).
  The second fault takes America's only copy ([why](main-job.md#a-short-day-that-seemed-slower)). The CPU has not been split between the extra moves, the copy and the rest.
- **The fleet misses its targets for the loss of a site, for the main job beside it, and for idle nodes** ([the runs](fleet.md#a-machine-for-each-node)).
  After a loss, small heirs wake about four services a second, and dozing apps wait behind cold starts. Once, on shared machines, the fleet [did not recover while it was watched](fleet.md#the-whole-fleet-again-with-quick-deploys).
- **32 machines take five to six times one primary's writes,** against a target of ten. They are evenly loaded, so only cheaper small commits can help ([the runs](balancing.md#on-32-machines)).
- **The planner adds copies to a service that has slept for a minute,** on demand that it says is seconds old. In the fleet's benchmark 31 members were still awake two minutes after their last request, which was not traced.
- **A cold wake takes 68 ms here and 97 ms in the fleet, against a target of 60.** Its profile is flat. A pool of containers that have been made beforehand is what is left to try.
- **Not run on this code:** `make bench-bytes` beyond its first figures at 1 GiB, and the comparison with earlier versions at `linearizable`.
- **The worst of 200 generated days at session level is 1.75 to 2.0 times the best plan with hindsight,** against a target of 1.4, and the worst of 1,600 was 3.9 times ([placement.md](placement.md#the-worst-days)).
  One day in 50 is over it, and 9 of the last 200 were. They have few writes and more busy sites than copies. About half are due to the rule for swings, which delays the correction of a wrong guess.
  Each way of relaxing that rule that helped these days also broke the limit on copies under swings more often.
- **One service in 100 begins more than one copy in 10 minutes under 2-minute swings** on 70 simulated sites. Its swing is seen late, or stays within a continent.
- **A [partial copy](partial-copies.md) helps only if the data that reads need compresses, and is at most a quarter of the state.** It cannot lead,
  so writes stay far until the copy is whole.
- A crowd from a region that was silent waits for a whole copy.

## Streams

- **A long poll by `POST` on a write route** is taken for a slow write, so it delays moves ([streams.md](streams.md)). A crowd of new polls looks like an overload for
  its first seconds. A poll on a write route stays in the app until its deadline, even if its client has left.
- **One client's long write delays a move,** by up to twice `limits.request_timeout` for each try, and can have all other writes held for one.
  Under `readers: live` a file lock hides it. Next: watch locks under `snapshot` too, which would also hide a locked job there. That first needs a way to tell a job's lock from a lasting one that a store takes late.
- **A client that has opened a stream reads at the primary's distance** until the service has no stream at all. Next: count streams for each mark.
- **A message that all of 1,000 streams hear waits 19 ms beyond a write's floor,** against a target of 10, and so do ordinary writes meanwhile
  ([streams.md](streams.md#what-it-costs)). Next: read the app's sockets from a few goroutines, so that a cut does not queue behind a thousand.
- A client that takes 128 KiB a second can slow an app that writes to its sockets in turn. Streams between nodes share connections with full copies.

## Sidecars, Compose files and commands

- A database is known [only by its port](bugs/a-proxy-called-from-the-loopback.md).
- `check` tries `early_start` for a bounded time.
- With sidecars, a release whose app always exits is refused only after `start_timeout`.
- Each release stores all of a service's images again.
- Two containers of a service cannot listen on one port, so `init --compose` [refuses such a file](compose.md#what-is-left). The converter was never run against a registry.
- [`exec`](exec.md) was tested only on the hybrid of cgroup v1 and v2.

## Apps that get little from readers

- **Where the primary stays far, a page from `init`'s spec [is no faster](pages-from-afar.md) than from a bare server.**
- **`init` turns no readers on,** since [no reader can be proved right](automatic-readers.md#why-they-were-withdrawn) for an unknown app.
- **Live readers of a SQLite app whose `-shm` file is not declared `disposable` answer few fresh reads,** if its `health` reads the database: 12 to 21% of those that followed a write, with 12 writers, against 96% when it is declared.
  The answers are right, and the primary gives the rest. No event says why.
- **A store that rewrites itself at every start,** such as PostgreSQL, gets no readers.
- **Snapshot readers do little for a client that often writes,** or for one that reads without a pause from an app that takes 2 s or more to start
  ([readers.md](readers.md#a-client-that-outruns-its-snapshot)). An app whose reads write a log or a counter under `state` gets no use from readers unless that is in `scratch`.
  The allowance was not measured on real apps.
- Writes that overlap and each take over a second still stop readers. The primary then answers their reads.
- `driftwell check` tests nothing behind a login whose session is kept in memory or in `scratch`. It could log in again at each fresh process.
  It takes recovery that shows, but changes no file, for lost data: an app that keeps half of a write in memory gives the same answers and the same files.

## Leads

Independent tests and reviews at 60fc4d91, and of the fixes since, left these. None has a test.

- Seen once: one kill of a primary, after a clean restart of a node, began a new timeline. That costs a base.
- By reading: for a time before `upgrade finish`, a refused restore can offer a follower's late date as a proven one.
- Seen once: closed calls use up all 512 places of `uses` if the callee never closes. By reading, the relay's keep-alive probes free each after about 75 s.
- A response that 60fc4d91 saved still goes to a caller with another `X-Auth-Token` after the upgrade, until it expires.
- By reading: a sidecar that needs the network may fail a rehearsal.
- By reading: more than f dead sites still seal a directory after a lossless restart.
- Seen once: `restore-finished` vanished from `events` after a power cut.
- Seen in the simulation: a stopping voter gives up its wait for a holder whose hello comes before its node counts as up. After a reboot it would then lack its proof.
- Seen twice: restoring the catalog just after `recover` delayed redundancy by a minute.
- Seen: a gRPC client that pauses for 36 s gets `INTERNAL`.
- Not tried: CORS preflights with a key in a header, a TLS port's `host` as the browsers' home, a witness's disk beside a backup that is only slow, and partial copies during a deploy.

[Those at 168e7f81, and of the fixes since,](check-of-0.6.0.md) left these. None has a test either.

- Seen: a deploy that `recover` interrupts exits 1, and its release can serve all the same.
- By reading: `takeover.go` judges a restore late by one node's wall clock.
- By reading: a download that is resumed under a weak `ETag` or `Last-Modified` can show a later state than its session's token (`mayContinue`).
- By reading: a cut-off gateway picks a gRPC call's port by its own old `forward` rules.
- Seen: `Pragma: no-cache` gains `Cache-Control: no-cache`, in both directions.
- Seen twice: a whole restore that is repeated with `--force` after an interruption says falsely that nodes "are new, wiped or revoked". Its owed keys are now kept, but that message was not checked again.
- Seen once: `delete` of a service stalled for two minutes beside restores of its instances.
- By reading: a key whose archive was erased fails every whole restore to a time at which it existed.
- By reading: a restored instance skips the `at_deploy` jobs of the releases in between.
- By reading: a voter that is merely cut off in a group's first configuration may be quarantined.
- By reading: `cluster create` copies `--catalog-credentials` to a new machine, though it names a directory.
- By reading: a pass of over 2 s releases the threads that wait for it, so a slow disk may bring freezes back.
- By reading: the first set-ID or `O_DIRECT` open loads a BPF program on the goroutine that serves the mount.
- Seen: `rollback --force` does not bring back a layer's directory that a deploy has put under `scratch`. Only `export` has it.
- Seen: an export is refused with its own spec, and with wrong advice, if a move into `state` left a whiteout and that directory now has only empty files.
- By reading: a live reader's own shared `flock` on a directory is not fenced at a move. Only its background jobs could notice.
- By reading: [the files that a failed start leaves](bugs/kept-files-stopped-writes.md) are kept whole and outside a tenant's quota, and the next primary waits while they are written.
- Seen: a `node drain` that waits for a hung start does not name that cause.
- Not tried: damage to an image at a reader or to a node's key for secrets, an unreadable sector in an image, stopped clocks, f = 0, and `recover` with the lost members only cut off.
- Not tried: gRPC and WebSockets through `uses` or `proxy`, real browsers, the PROXY protocol, instances from another cluster's archive, and expiry by `keep`.

## Code and tests

- [The strict checks that were restored](restored-checks.md) show three more bugs: a late verdict on a second limp, a linearizable crowd that draws no primary, and a deletion that needs repeating. `make test-starved`, `make promises-scale` at full size and the strict run on stock kernels have yet to be run.
- **DokuWiki's two cases with readers once failed `TestNotesSurviveAPowerLossAndAMove`,** with 60fc4d91's program too. No answer was wrong, but after the move the backup's reader stopped getting reads. Both have since passed two runs, so it is not traced.
- **Two tests of package `admin` have failed at a load average of 150 to 300:** `TestASealedCatalogSaysWhomItWaitsFor` and
  `TestADrainDoesNotCallTheNodeWithTheLastCopyEmpty`. Their nodes no longer take each other for down, which is the likely cause. It was not reproduced: with twelve clusters on a core both passed before the change too, and with 64 no cluster formed.
  [Eight of its tests at once need more than a third of a core](bugs/closes-queued-in-a-starved-process.md) under the race detector.
- **`TestThePrimaryFollowsACrowdAndSaysWhy/session` once left 6 requests unanswered,** with three clusters and other tests on three cores. The checker passed, and the planner's steps were the usual ones. The clients' record was not kept. [On one core it repeats](bugs/requests-went-unanswered-in-two-tests.md), because the test's own clients starve.
- **`TestAPrimaryWhoseDiskHangsWithNothingUncommittedIsReplaced` can get `in-doubt` for a write that races an upload,** [on a busy machine, as with 0.5.0](check-of-0.6.0.md#the-suite). To try: have a primary that withdraws finish its running writes first.
- **`TestHandoversInARow` once failed with "the handover failed",** at a load average of over 100. It runs on a real clock. Over 360 more runs with the race detector passed, and the cause is not known.
- **The suite does not name a job that hangs until its 30 minutes are over.** `TestCertificatesAreOrderedOnceAndServedEverywhere` [hung in three runs](check-of-0.6.0.md#the-suite) before that was seen.
- **`operator faults` fails in the emulated guests of `make stock-kernels`,** where [an app takes longer to start than a gateway waits](stock-kernels.md#the-run-before-050).
- **`soak-limps` fails at seed 2271099167 on a busy machine,** where its load overloads the `renames` app: [closing reads time out, and the checker rejects a documented `no-answer`](soak.md#before-version-050).
- **`TestSoak` fails at seed 1740256700 on a busy machine,** where nodes with the race detector are too slow to be called redundant. [The cause is likely, and not proved](soak.md#the-runs-at-df8a52f8).
- **The seeds in `TestTheSeedsThatOnceFailed` and `TestALoneVoterOutlivesForgettingThatTheOtherHasLeft` no longer meet their bugs,** since [reads send other messages now](bugs/a-lease-outlasted-a-stopped-clock.md). Scripted tests cover each of those fixes.
- No test shows that a leader has a quorum confirm [a `move` that has nothing to do](bugs/a-move-succeeded-with-the-primary-elsewhere.md).
- On a kernel without BTF, a machine has room for [the kernel's programs](many-nodes.md) of at most 64 nodes. Beyond that, as beside other clusters, some tests of killed workers are skipped, and `TestAWholeAnswerIsNotDoubtedAmidThousandsOfConnectionsWithoutBTF` can fail.
- **The product had grown to about 83,600 lines by 0.4.0, against 64,500 at ee1446f.** The redesign of `replica` added 902, and simplifications, most of them elsewhere, removed 974 ([the figures](lifecycle.md#what-it-cost)).
  To try: streams without gRPC, which `peer` uses for nothing else. That needs a new version of the peer protocol, and has not been timed.
- The decisions of `rollout` and of the permits are not in pure code, so the simulation does not reach them.
- Three old names remain because formats hold them: the directory `spares` has the retained copies, and `replica.book` and `Book` are the release history between nodes.
- Only the pure code takes its time as an argument. Polls and timeouts in `store`, `reconcile` and `rollout` use Go's own timers, which only `synctest` can fake.
- `test/inprocess` has no readers and cannot pause a process, and it did not catch a leader that skips confirming its reads. The simulation and `test/e2e` cover those.
- A retained copy's day is counted from its node's start, since `disk.FS` has no file times.
- `BenchmarkMove` again requires an answer to every request that is due after a power loss, and [misses that row](fixes-cost.md#a-move-and-a-power-loss):
  a write with no key cannot be sent again, and its client may choose the dead gateway for 1.5 s.
- The counts for each client, and the watch on sockets, add about 0.8 µs and 8 allocations to a read at the primary, and more at the gateway. They have not been timed on a cluster.
- The simulation seldom has a member adopt a pending configuration from an inquiry. To try: add the [power loss after a record](independent-check.md#a-review-of-the-last-fixes) to its faults.
- With `hold: output`, Redis reached 0.68 to 0.87 of its rate with `WAIT`, on four shared cores, and the goal is 0.9. `driftwell proxy` adds 0.4 ms to a read, and the goal is 0.3. See [ports](ports.md).

## The last check of the promises

At 8d5db644, all 201 scenarios held in one run. In an earlier one, `overload` had served too few writes on starved cores.
[The journal](independent-check.md#the-check-of-050) has the runs, the two bugs that they found, and what was not run. These are left:

- A service that is nearly all of its node's CPU is not shed even for a full disk. It leaves only when that disk refuses writes.
- If the service has a sidecar that stays up, a release that exits and was not rehearsed keeps it down until `limits.start_timeout`.
- When all nodes are stopped together under load, one can wait 30 s for its requests.
