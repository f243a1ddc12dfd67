# Bugs

One file for each bug that has been found since 5eba9b2: how it showed, who found it, what caused it, how it was fixed, what that cost, and which test shows it.
[bugs.md](../bugs.md) has the earlier ones, and [open.md](../open.md) those that remain.
A bug is marked "(open)" here if none of it is fixed. Many others have a part left, which their files and that list describe.
[fixes-cost.md](../fixes-cost.md) has what the fixes cost in speed, all together.

- [Containers escaped their node's CPU affinity](containers-escaped-taskset.md)
- [Clients got each other's answers and passwords](clients-got-each-others-answers.md)
- [Users who shared a password got each other's pages](users-who-shared-a-password-got-each-others-pages.md)
- [An old disk voted on a former member's word](an-old-disk-voted-on-a-former-members-word.md)
- [A clean restart on a slow network stopped a service](a-clean-restart-on-a-slow-network-stopped-a-service.md)
- [A recovery waited for ever](a-recovery-waited-for-ever.md)
- [A retry of a write that had run was told to use a new key](a-retry-was-told-to-use-a-new-key.md)
- [In mid-upgrade, an old node misread what a new one had written](an-old-node-could-not-read-what-a-new-one-wrote.md)
- [What was cut short looked whole](what-was-cut-short-looked-whole.md)
- [A caller that crashed or was moved ended its upload cleanly](a-dead-caller-ended-its-upload-cleanly.md)
- [An app behind an entry script died, and its clients got a clean end](an-app-behind-a-script-died-cleanly.md)
- [A reset became a clean end if bytes were going the other way](a-reset-became-a-clean-end.md)
- [A TLS client that died gave the app a clean end](a-dead-tls-client-ended-cleanly.md)
- [A dead client kept its database's locks](a-dead-client-kept-its-locks.md)
- [A failover left a client that was sending a batch hanging](a-failover-left-a-sender-hanging.md)
- [A move dropped the end of a reply that had committed](a-move-dropped-the-end-of-a-reply.md)
- [A TLS client that paused lost the end of its download](a-pausing-tls-client-lost-the-end.md)
- [An app that responded early got only the start of an upload](an-early-response-cut-its-upload.md)
- [An app's 102 got it killed half way through a slow write](an-interim-response-got-the-app-killed.md)
- [A client that hung up cut a streamed write short](a-hang-up-cut-a-streamed-write.md)
- [A queued write that reported its progress was cut short](a-queued-write-with-progress-was-cut.md)
- [A slow write's response was thrown away if it took a second to send](a-slow-write-lost-its-response.md)
- [A slow seal used up a write's time or its connection](a-seal-used-up-a-writes-time.md)
- [A live reader lost its Unix socket, and every read got 502](a-live-reader-lost-its-socket.md)
- [Readers showed half of a streamed write that outlasted its timeout](readers-showed-half-of-a-long-streamed-write.md)
- [A job that held its lock for over three seconds was shown half done](a-locked-job-was-shown-half-done.md)
- [A stopping node dropped its apps' last calls](a-stopping-node-dropped-its-apps-last-calls.md)
- [One gRPC upload, or 250 open calls, blocked a channel](one-grpc-call-blocked-its-channel.md)
- [A move dropped the event of a committed write](a-move-dropped-a-late-event.md)
- [An interpreter closed its sockets as it failed, and that looked meant](an-interpreter-closed-its-sockets-as-it-failed.md)
- [A killed command ended its call cleanly](a-killed-command-ended-its-call-cleanly.md)
- [Weak reads never caught up beside a lasting lock or stream](weak-reads-never-caught-up-beside-a-lock.md)
- [Over HTTP/2, a browser took part of a response for all of it](half-a-response-looked-whole-over-http2.md)
- [A write took effect after `in-doubt`](a-write-took-effect-after-in-doubt.md)
- [Every stranger reached the app as 127.0.0.1](strangers-reached-the-app-as-localhost.md)
- [One system call by an app wedged its node](one-system-call-wedged-a-node.md)
- [Sidecars that had started at the deploy never started after a failover](sidecars-never-started-after-a-failover.md)
- [An early start made an app save an empty store over its records](an-early-start-saved-an-empty-store.md)
- [A stopped service kept the app that had been started early](a-stopped-service-kept-its-waiting-app.md)
- [The repair of an image removed it from under its apps](an-image-was-removed-under-its-apps.md)
- [A killed or refused write stayed in the cache, and reached no copy](a-failed-write-stayed-in-the-cache.md)
- [One file outside `state` made every backup unrestorable](a-file-outside-state-made-backups-unrestorable.md)
- [A killed or failed call moved times that no copy got](a-killed-call-moved-times-that-no-copy-got.md)
- [One `writev` deadlocked a mount](one-writev-deadlocked-a-mount.md)
- [A flusher that a debugger held stopped its services](a-held-flusher-stopped-its-services.md)
- [Locks on a CPU that came online later were not traced](locks-on-a-new-cpu-were-not-traced.md)
- [A memo that came back with a snapshot let an old disk vote](a-restored-memo-let-an-old-disk-vote.md)
- [Readers kept the old quota](readers-kept-the-old-quota.md)
- [A growing service filled its replicas' disks](a-growing-service-filled-its-replicas-disks.md)
- [A copy that had filled its disk was never erased](a-full-disk-never-healed.md)
- [A queue took the room that its deliveries needed](a-queue-took-the-room-for-its-deliveries.md)
- [On older kernels, a killed call failed the next cut](a-killed-call-failed-the-next-cut.md)
- [A live reader could not run a script in its state](a-live-reader-could-not-run-a-script.md)
- [A lost replica filled the witness's disk](a-lost-replica-filled-the-witness.md)
- [An append vanished under memory pressure](an-append-vanished-under-memory-pressure.md)
- [A tenant's secrets or image took the node's heap](a-tenant-took-the-nodes-heap.md)
- [An image that hung in its set-up kept other tenants' apps from starting](an-image-held-the-turns-to-start-apps.md)
- [A primary that kept failing flooded the catalog](a-failing-primary-flooded-the-catalog.md)
- [A padded image was charged to other tenants, and spoiled their backups](a-padded-image-was-charged-to-others.md)
- [A service's name took another tenant's domain](a-name-took-a-reserved-domain.md)
- [An app's file names steered the operator's terminal](file-names-steered-the-terminal.md)
- [`recover` lost writes that had survived](recover-lost-writes-that-had-survived.md)
- [An old mirror erased every copy of a live service](an-old-mirror-erased-a-live-service.md)
- [Wall clocks chose between two services of one name](wall-clocks-chose-between-two-services.md)
- [A `delete` that failed stopped the service](a-refused-delete-stopped-the-service.md)
- [A queued write that met a 5xx vanished](a-queued-write-that-met-a-5xx-vanished.md)
- [A fresh queued write expired with its gateway](a-fresh-queued-write-expired-with-its-gateway.md)
- [A write that was queued after a restore was erased](a-write-queued-after-a-restore-was-erased.md)
- [A bad disk under the queue lost writes, ran refused ones, and crashed the node](a-bad-disk-under-the-queue.md)
- [One queued write kept ending the primary](one-queued-write-kept-ending-the-primary.md)
- [One write at 16 TiB kept ending the primary](one-write-at-16-tib-kept-ending-the-primary.md)
- [A node that could not be asked about queued writes was guessed at](a-node-that-could-not-be-asked-was-guessed-at.md)
- [An upload turned to zeros, or replaced another file](an-upload-turned-to-zeros-or-replaced-another-file.md)
- [Another spelling of a path passed by the routes](another-spelling-passed-by-the-routes.md)
- [Sessions logged browsers out, or locked them out](sessions-logged-browsers-out.md)
- [A key that another service passed on never ran](a-key-from-another-service-never-ran.md)
- [A write at the primary's own gateway had no deadline](a-write-at-the-primarys-gateway-had-no-deadline.md)
- [Reads were refused beside an idle reader](reads-were-refused-beside-an-idle-reader.md)
- [A cached page hid a write that it had overlapped](a-cached-page-hid-a-write.md)
- [A storm of retries never ended](a-storm-of-retries-never-ended.md)
- [Long polls kept a gateway refusing after an overload](long-polls-kept-a-gateway-refusing.md)
- [A reader showed its own changes](a-reader-showed-its-own-changes.md)
- [A live reader served a stale page from scratch](a-live-reader-served-a-stale-page-from-scratch.md)
- [A backup that had passed its check could not be restored](a-sound-backup-could-not-be-restored.md)
- [A failed upload deleted the last backup](a-failed-upload-deleted-the-last-backup.md)
- [A service that had once been full never worked again](a-full-service-never-worked-again.md)
- [MariaDB at its quota never started again](mariadb-at-its-quota-never-started-again.md)
- [A backup to a slow store always failed](a-backup-to-a-slow-store-always-failed.md)
- [A member that missed a rebuild split the catalog](a-member-that-missed-a-rebuild-split-the-catalog.md)
- [A rebuilt or restored catalog forgot who owns what](a-rebuilt-catalog-forgot-who-owns-what.md)
- [A full state lacked one byte to make its pid file again](a-full-state-lacked-a-byte-for-its-pid-file.md)
- [A node that had heard half of a new deploy refused the service until the catalog returned](a-node-heard-half-of-a-new-deploy.md)
- [A node that knew only of an earlier deletion revived a deleted service](a-node-declined-a-second-deletion.md)
- [A full catalog stayed full](a-full-catalog-stayed-full.md)
- [Some errors could be read as advice to write twice](errors-advised-a-second-write.md)
- [A late greeting took a live peer down](a-late-greeting-took-a-live-peer-down.md)
- [HTTPS failed though the node had a valid certificate](https-failed-though-the-node-had-a-certificate.md)
- [A handshake waited for an order that it did not need](a-handshake-waited-for-an-order-that-it-did-not-need.md)
- [A rebuilt catalog lost the certificates, and a new disk could not order any](a-rebuilt-catalog-lost-the-certificates.md)
- [A certificate that was out of date displaced a current one](a-certificate-out-of-date-displaced-a-current-one.md)
- [A slow backup was the source of its own replacement](a-slow-backup-was-the-source-of-its-replacement.md)
- [A node renewed to a certificate that had expired](a-node-renewed-to-an-expired-certificate.md)
- [Many file locks failed every copy](many-file-locks-failed-every-copy.md)
- [A lease held up every answer](a-lease-held-up-every-answer.md)
- [A stopped flusher stopped its services](a-stopped-flusher-stopped-its-services.md)
- [Listings of a large directory took the node's heap](listings-of-a-large-directory-took-the-nodes-heap.md)
- [One service's open files failed another's writes](one-services-open-files-failed-anothers-writes.md)
- [One file name lost what was written to it](one-file-name-lost-what-was-written-to-it.md)
- [Restored machines formed a second group](restored-machines-formed-a-second-group.md)
- [The simulation could not reach a second group](the-simulation-could-not-reach-a-second-group.md)
- [A move killed a write that had been told 200](a-move-killed-a-write-that-had-been-told-200.md)
- [A live reader showed half of a write, a start-up or a stop](a-live-reader-showed-half-of-a-write.md)
- [A live reader showed half of a job that holds no lock](a-live-reader-showed-half-of-a-job.md)
- [A reader answered without the outside](a-reader-answered-without-the-outside.md)
- [One tenant took the last of a disk, and its neighbours' writes stopped](a-tenant-took-the-last-of-a-disk.md)
- [A bad disk was never replaced](a-bad-disk-was-never-replaced.md)
- [One bad sector kept a node's log shut](one-bad-sector-kept-a-nodes-log-shut.md)
- [One bit of an image stranded a service](one-bit-of-an-image-stranded-a-service.md)
- [A rebuilt copy was marked as damaged again](a-rebuilt-copy-was-marked-as-damaged-again.md)
- [One refused step starved all repair](one-refused-step-starved-all-repair.md)
- [`status` called a service redundant that was not](status-called-a-service-redundant-that-was-not.md)
- [`move` succeeded with the primary elsewhere](a-move-succeeded-with-the-primary-elsewhere.md)
- [A wrong `state` lost data in silence](a-wrong-state-lost-data-in-silence.md)
- [A shutdown with no successor skipped `stop_grace`](a-last-shutdown-skipped-the-grace.md)
- [An app that was still starting got no `stop_grace`](a-starting-app-got-no-grace.md)
- [A level that a deploy had raised did not hold at a site that was cut off](a-raised-level-did-not-hold-at-a-cut-off-site.md)
- [Commands gave up too soon, or never](commands-gave-up-too-soon-or-never.md)
- [A move was refused while its target joined](a-move-was-refused-while-its-target-joined.md)
- [A tenant got its neighbour killed by pinning pages](a-tenant-pinned-its-neighbours-pages.md)
- [A few containers used up everybody's inotify and message queues](a-few-containers-used-up-inotify.md)
- [A link could have led a mount out of the state](a-link-could-have-led-a-mount-out-of-the-state.md)
- [One IPv6 network counted as 65,536 clients](one-ipv6-network-counted-as-many-clients.md)
- [A move cut a slow `GET` on a write route short](a-move-cut-a-slow-get-short.md)
- [A live reader showed half of work that was killed](a-live-reader-showed-half-of-work-that-was-killed.md)
- [An interrupted deploy returned before every node knew](an-interrupted-deploy-returned-before-every-node-knew.md)
- [A full ledger dropped answers before their time](a-full-ledger-dropped-answers-early.md)
- [A witness's log was erased with acknowledged writes in it](a-witness-log-was-erased-with-acknowledged-writes.md)
- [`recover` dropped entries that its plan had counted on](recover-dropped-entries-that-it-had-promised.md)
- [A recovered service took writes on one copy after its founder restarted](a-recovered-service-took-writes-on-one-copy-after-a-restart.md)
- [A disk that could not be read for a while lost its log](a-disk-that-was-away-lost-its-log.md)
- [Queued writes were shown to the next tenant of a name](queued-writes-were-shown-to-the-next-tenant.md)
- [A service that was restored in mid-upgrade forgot its source](a-restored-service-forgot-its-source.md)
- [A write ran twice after an old backup of a recovered service was restored](an-old-backup-forgot-a-recovery.md)
- [A clock that had been ahead left its mark for months](a-clock-that-was-ahead-left-its-mark.md)
- [A signal could make a tenant's sendfile send bytes twice](a-signal-could-make-sendfile-send-bytes-twice.md)
- [An older node's mirror looked like a fork](an-older-nodes-mirror-looked-like-a-fork.md)
- [A forgiven node still counted as crashing](a-forgiven-node-still-counted-as-crashing.md)
- [A truncated file kept its old mtime](a-truncated-file-kept-its-old-mtime.md)
- [A group that kept restarting displaced another](a-group-that-kept-restarting-displaced-another.md)
- [A member took an entry of another history](a-member-took-an-entry-of-another-history.md)
- [A recovery from before a fork dropped shared writes](a-recovery-from-before-a-fork-dropped-shared-writes.md)
- [A second group went unseen during an upgrade](a-second-group-went-unseen-during-an-upgrade.md)
- [A counted incarnation erased a stranger](a-counted-incarnation-erased-a-stranger.md)
- [A restarted primary replaced no voter](a-restarted-primary-replaced-no-voter.md)
- [Nobody was told of a log that was set aside](nobody-was-told-of-a-log-that-was-set-aside.md)
- [A refused write came back after one flipped bit](a-refused-write-came-back-after-one-flipped-bit.md)
- [One file that hung stopped a service](one-file-that-hung-stopped-a-service.md)
- [Rot waited for the next restart](rot-waited-for-the-next-restart.md)
- [Repairing an image destroyed it](repairing-an-image-destroyed-it.md)
- [A restore undid the revocation that guarded it](a-restore-undid-the-revocation-that-guarded-it.md)
- [Prose in a request cost its answer the chunks](prose-cost-an-answer-its-chunks.md)
- [A worker's crash was missed, or counted against the wrong answer](a-workers-crash-was-missed.md)
- [A queued write was given up for another's doing](a-queued-write-was-given-up-for-anothers-doing.md)
- [A write was admitted with no room for its answer](a-write-had-no-room-for-its-answer.md)
- [A client could choose its address, or pass by the routes](a-client-could-choose-its-address.md)
- [A write was queued beside a node that forgets keys unrecorded](a-write-was-queued-beside-a-node-that-forgets-unrecorded.md)
- [The answer of a worker that its supervisor killed looked whole](a-killed-workers-answer-looked-whole.md)
- [A write was blamed for a stranger's lock](a-write-is-blamed-for-a-strangers-lock.md)
- [A holder that was repaired lost its earlier writes](a-holder-that-was-repaired-lost-its-earlier-writes.md)
- [The planner chased quick swings](the-planner-chased-quick-swings.md)
- [A shutdown outlasted its unit](a-shutdown-outlasted-its-unit.md)
- [A repair waited behind a move](a-repair-waited-behind-a-move.md)
- [A witness was added and removed again and again](a-witness-was-added-and-removed-again-and-again.md)
- [A node took what it had no room for](a-node-took-what-it-had-no-room-for.md)
- [A node that came and went kept its copy](a-node-that-came-and-went-kept-its-copy.md)
- [A primary stayed where it reached too few sites](a-primary-stayed-where-it-reached-too-few-sites.md)
- [A copy that could not be mounted passed for sound](a-copy-that-could-not-be-mounted-passed-for-sound.md)
- [A member stayed at the site that its node had left](a-member-stayed-at-the-site-that-its-node-had-left.md)
- [A group kept more copies than its spec allows](a-group-kept-more-copies-than-its-spec-allows.md)
- [A full catalog could not be read, and seemed to be down](a-full-catalog-could-not-be-read.md)
- [A revoked token worked while all who knew of that were down](a-revoked-token-worked-while-all-who-knew-were-down.md)
- [A clock that had been years ahead shut a node out](a-clock-that-was-years-ahead-shut-a-node-out.md)
- [A wrong clock stopped HTTPS at its node](a-wrong-clock-stopped-https.md)
- [A worker kept a database from recovering](a-worker-kept-a-database-from-recovering.md)
- [Many files hid a wrong `state`](many-files-hid-a-wrong-state.md)
- [A host that was given up was still served](a-host-that-was-given-up-was-still-served.md)
- [A Compose file lost data in translation](a-compose-file-lost-data-in-translation.md)
- [A command cannot tell a revoked machine from a survivor](a-command-cannot-tell-a-revoked-machine-from-a-survivor.md)
- [Room that was made with zeros was not there](room-made-with-zeros-was-not-there.md)
- [One app's threads failed a neighbour's lookups](one-apps-threads-failed-a-neighbours-lookups.md)
- [A punched range kept its bytes at the copies](a-punched-range-kept-its-bytes-at-the-copies.md)
- [A directory kept its old mtime](a-directory-kept-its-old-mtime.md)
- [A stat met attributes that were half stored](a-stat-met-attributes-that-were-half-stored.md)
- [A changed file of the image was unusable on older kernels](a-changed-file-of-the-image-was-unusable.md)
- [A killed copy-up kept its room](a-killed-copy-up-kept-its-room.md)
- [A closed temporary file restarted the app](a-closed-temporary-file-restarted-the-app.md)
- [A cut interrupted the app's calls](a-cut-interrupted-the-apps-calls.md)
- [A signal ended a held sync](a-signal-ended-a-held-sync.md)
- [A synced write to a file of the image was lost](a-synced-write-to-a-file-of-the-image-was-lost.md)
- [A disposable file lost changes in a service without readers](a-disposable-file-lost-changes-without-readers.md)
- [A rename detached a mount](a-rename-detached-a-mount.md)
- [A backup held part of a write](a-backup-held-part-of-a-write.md)
- [A lock that died during a write passed for one that was released](a-lock-that-died-during-a-write-passed-for-released.md)
- [Jobs with no lock went unseen](jobs-with-no-lock-went-unseen.md)
- [A live reader kept a file whose directory was replaced](a-live-reader-kept-a-file-whose-directory-was-replaced.md)
- [A reader answered without its sidecar](a-reader-answered-without-its-sidecar.md)
- [One client's long polls kept a reader restarting](one-clients-long-polls-kept-a-reader-restarting.md)
- [A recovery made queued writes expire](a-recovery-made-queued-writes-expire.md)
- [A write that was cut short got `answer-gone`](a-write-that-was-cut-short-got-answer-gone.md)
- [A file with a name had no links](a-file-with-a-name-had-no-links.md)
- [Half of an erased copy came back](half-of-an-erased-copy-came-back.md)
- [Large uploads seemed to delay a recovery](large-uploads-seemed-to-delay-a-recovery.md)
- [A primary was passed to and from a full disk](a-primary-was-passed-to-and-from-a-full-disk.md)
- [A queued retry ran again after keys were shortened](a-retry-ran-again-after-keys-were-shortened.md)
- [A handover took away a vote, and gave none](a-handover-took-away-a-vote-and-gave-none.md)
- [A recovery amid a removal waited for one voter](a-recovery-amid-a-removal-waits-for-one-voter.md)
- [Losing a site stopped a service whose vote was passing within it](a-lost-site-had-a-passing-vote.md)
- [The writes of former members that were restored with their memory were erased](restored-members-writes-were-erased.md)
- [With f sites down, a restart amid a change of voters stopped the service](a-restart-amid-a-change-of-voters-stopped-a-service.md)
- [With f = 2, two killed voters that had missed a restart stayed out](killed-voters-that-missed-a-restart-stayed-out.md)
- [A clean restart needed the one holder of its proof, where a kill needed any voter](a-clean-restart-needed-its-one-holder.md)
- [A node lost its memos when the kernel overwrote an old announcement](an-overwritten-announcement-voided-the-memos.md)
- [After all members had restarted, an old copy answered before it had caught up](an-old-copy-answered-after-a-restart.md)
- [Followers that had missed their leader's restart followed it for ever](followers-missed-their-leaders-restart.md)
- [A memo passed any disk that ended in the same frame](a-memo-named-only-the-last-frame.md)
- [`node vouch` accepted a disk that had been copied to another machine](a-word-counted-for-a-copied-disk.md)
- [A staleness bound stood still with its machine's clocks](a-staleness-bound-stopped-with-its-machine.md)
- [A drained or unfit primary waited for the nearest copy, though another was ready](a-drain-waited-for-the-nearest-copy.md)
- [A signal stopped a mount](a-signal-stopped-a-mount.md)
- [Filled room could not be restored](filled-room-could-not-be-restored.md)
- [A machine was restored with its memory](a-machine-was-restored-with-its-memory.md)
- [A lease outlasted a stopped clock](a-lease-outlasted-a-stopped-clock.md)
- [A moment of full disks failed a first deploy](a-moment-of-full-disks-failed-a-first-deploy.md)
- [A witness handed over for ever](a-witness-handed-over-for-ever.md)
- [A recovered service showed what one disk held](a-recovered-service-showed-what-one-disk-held.md)
- [A leader with two restarts was never heeded](a-leader-with-two-restarts-was-never-heeded.md)
- [A write ran again after a clock had missed time](a-write-ran-again-after-a-clock-had-missed-time.md)
- [A deleted service answered for the next of its name](a-deleted-service-answered-for-the-next-of-its-name.md)
- [Imported zeros were not room](imported-zeros-were-not-room.md)
- [A live reader kept a working directory that was replaced](a-live-reader-kept-a-working-directory-that-was-replaced.md)
- [A lock that died with a child passed for one that was released](a-lock-that-died-with-a-child-passed-for-released.md)
- [A method override passed by the routes](a-method-override-passed-by-the-routes.md)
- [A cache set a session back](a-cache-set-a-session-back.md)
- [A cached response named no primary](a-cached-response-named-no-primary.md)
- [A cluster ended with its authority's certificate](a-cluster-ended-with-its-authority.md)
- [A machine that returned just in time expired](a-machine-that-returned-just-in-time-expired.md)
- [A voter forgot that the other had left](a-voter-forgot-that-the-other-had-left.md)
- [A queued write that had ended swallowed later ones like it](a-write-that-had-ended-swallowed-later-ones.md)
- [A killed worker left the copies with an old mtime](a-killed-worker-left-an-old-mtime.md)
- [A direct write that ran out of room left the copies with a longer file](a-direct-write-left-the-copies-longer.md)
- [A direct write that ran out of room failed the mount](a-direct-write-failed-the-mount.md)
- [Exits were not counted on Linux 6.1 and 6.12](exits-were-not-counted-on-older-kernels.md)
- [Tenants ran unconfined, and `doctor` said ok](tenants-ran-unconfined.md)
- [Three bugs in containers that only stock kernels showed](three-differences-of-older-kernels-and-cgroup-v2.md)
- [Punched bytes came back on Linux 6.1 and 6.12](punched-bytes-came-back-on-older-kernels.md)
- [An export was called done before it was on the disk](an-export-was-not-on-the-disk.md)
- [`tar --sparse` saved zeros for a file that had just been written](tar-saved-zeros-for-a-new-file.md)
- [Late word of one release covered the next](late-word-of-one-release-covered-the-next.md)
- [A release's promotion could be undone](a-promotion-could-be-undone.md)
- [A deploy succeeded by another incarnation's history](a-deploy-succeeded-by-another-history.md)
- [A rollback undid itself](a-rollback-undid-itself.md)
- [A drain went by an old hint](a-drain-went-by-an-old-hint.md)
- [A node was removed with the data that it had set aside](a-node-was-removed-with-data-set-aside.md)
- [A backup failed beside a sound primary](a-backup-failed-beside-a-sound-primary.md)
- [A stale mirror misplaced a member](a-stale-mirror-misplaced-a-member.md)
- [Two voters stayed at one site, and `status` said redundant](two-voters-stayed-at-one-site.md)
- [A pin kept costing a voter](a-pin-kept-costing-a-voter.md)
- [A retired node kept a copy](a-retired-node-kept-a-copy.md)
- [A drain stopped a service's writes](a-drain-stopped-a-services-writes.md)
- [A full primary stayed though a node had room](a-full-primary-stayed-though-a-node-had-room.md)
- [`dev stop` killed a node that was stopping in order](dev-stop-killed-a-node-early.md)
- [A revocation that every disk has forgotten (open)](a-revocation-that-every-disk-forgot.md)
- [A service that was half deleted was said to be deployed](a-half-deleted-service-was-said-to-be-deployed.md)
- [A recovered service could not be deployed](a-recovered-service-could-not-be-deployed.md)
- [`check` blamed an app for a job that ended between two looks](check-blamed-an-app-for-a-job-that-ended.md)
- [`check` took a background job for something that an app does as it starts](check-took-a-job-for-a-start.md)
- [A lock that was handed on went unseen](a-lock-that-was-handed-on-went-unseen.md)
- [A lock's owner was forgotten at start-up](a-locks-owner-was-forgotten-at-start-up.md)
- [Nobody asked `health` after a write that succeeded](nobody-asked-health-after-a-write-that-succeeded.md)
- [A live reader answered from a transaction that it had left open (open)](a-live-reader-answered-from-an-open-transaction.md)
- [An upgrade from before 0.2.0 never finished](an-upgrade-from-before-0.2.0-never-finished.md)
- [A restore moved the only directory](a-restore-moved-the-only-directory.md)
- [A drain forgot a queued route that had gone](a-drain-forgot-a-queued-route-that-had-gone.md)
- [A hung predecessor went unseen](a-hung-predecessor-went-unseen.md)
- [A drained node kept a service's entries](a-drained-node-kept-a-services-entries.md)
- [A punch that ran out of room left the app and the copies differing](a-punch-failed-half-way.md)
- [An invitation was shown to a revoked machine](an-invitation-was-shown-to-a-revoked-machine.md)
- [A tenant pushed out others' events](a-tenant-pushed-out-others-events.md)
- [A tenant took the last room for deploys](a-tenant-took-the-last-room-for-deploys.md)
- [A tenant used up the ACME account's rate limit](a-tenant-used-up-the-acme-account.md)
- [Small imports stopped a neighbour's writes](small-imports-stopped-a-neighbours-writes.md)
- [A copy kept answering from a history that its voters had lost](a-copy-kept-answering-from-a-history-that-its-voters-had-lost.md)
- [A write that could not run was said to wait](a-write-that-could-not-run-was-said-to-wait.md)
- [A machine and its copy both served](a-machine-and-its-copy-both-served.md)
- [One state directory hid another](one-state-directory-hid-another.md)
- [A starting node passed for an older program](a-starting-node-passed-for-an-older-program.md)
- [`health` vouched for a half that it had waited out](health-vouched-for-a-half-that-it-had-waited-out.md)
- [The answer of a worker that was terminated at once looked whole](a-terminated-workers-answer-looked-whole.md)
- [The answer of a killed shell looked whole, and so did that of a worker whose helper outlived it](a-killed-shells-answer-looked-whole.md)
- [A killing was guessed from signals](a-killing-was-guessed-from-signals.md)
- [Load on the node hid a worker's killing, and broke off whole answers](load-hid-a-killing.md)
- [An app's own connections hid a worker's killing](an-apps-own-connections-hid-a-killing.md)
- [The answer of a killed CGI program looked whole](a-killed-cgi-programs-answer-looked-whole.md)
- [One lost thread spoiled every later answer of a living server](a-lost-thread-spoiled-every-later-answer.md)
- [Each recheck of `health` passed for a start](each-recheck-of-health-passed-for-a-start.md)
- [A write that the app answered with a redirect seemed not to have run](a-redirect-was-taken-for-a-reused-key.md)
- [A streamed redirect used its key up](a-streamed-redirect-used-its-key-up.md)
- [A page at another origin missed its own writes](a-page-at-another-origin-missed-its-writes.md)
- [A browser whose first requests overlapped missed its own write](a-browsers-first-requests-overlapped.md)
- [A browser that wrote at one host missed that write at another](each-host-had-its-own-session.md)
- [A browser that wrote over HTTPS missed that write over HTTP](a-secure-cookie-left-another-behind.md)
- [A slow answer over HTTP hid a write over HTTPS](a-slow-answer-over-http-hid-a-secure-cookie.md)
- [A first session read over HTTP hid a weak read over HTTPS](a-first-session-read-over-http-hid-a-read-over-https.md)
- [A browser's cookies passed for its whole session](a-browsers-cookies-passed-for-its-session.md)
- [A site that is cut off refused a browser's session reads](a-cut-off-site-refuses-a-browsers-session-reads.md)
- [A client was refused for ever after a restore of the whole cluster](a-token-from-an-undone-future-was-refused.md)
- [A challenge, or a redirect from a read route, used a key up](a-challenge-used-a-key-up.md)
- [A challenge missed a call that was on its way](a-challenge-missed-a-call-on-its-way.md)
- [A challenge missed a truncation](a-challenge-missed-a-truncation.md)
- [A key runs again after a challenge, though the app has called another service](a-challenge-repeats-a-call.md)
- [A service that was restored under another name refused the keys that its original passed on](a-restored-copy-refused-its-originals-keys.md)
- [With `key: host`, requests pass by every rule that names a host](a-key-in-the-host-passed-by-the-rules-for-that-host.md)
- [A move resets a slow WebSocket, which loses committed messages](a-move-reset-a-slow-websocket.md)
- [A full listen queue at one port stopped all of a service's ports](a-full-queue-at-one-port-stopped-all-ports.md)
- [A drain deadlocks with a write whose callee calls back](a-drain-deadlocked-with-a-call-back.md)
- [A drain waited for a whole backlog, if the spec had `uses`](a-drain-waited-for-a-whole-backlog.md)
- [Calls back wait behind the writes that caused them (open)](calls-back-waited-behind-their-callers.md)
- [Requests went unanswered in two tests (not proved)](requests-went-unanswered-in-two-tests.md)
- [A gRPC call could fail at its server's graceful GOAWAY](a-grpc-call-failed-at-a-graceful-goaway.md)
- [A late attempt outlasted the promised time](a-late-attempt-outlasted-the-promised-time.md)
- [With `hold: sync`, a replaced primary answered stale reads](a-replaced-primary-answered-reads-on-a-synced-port.md)
- [With `hold: sync`, a replaced primary acknowledges a write that changes none of its bytes](a-replaced-primary-acknowledged-a-write-that-changed-nothing.md)
- [Behind a proxy, a write that the app's death cuts short gets a whole 200](a-crash-behind-a-proxy-was-saved-as-a-whole-answer.md)
- [A move cuts reads short behind a proxy, and they look whole](a-move-cut-reads-short-behind-a-proxy.md)
- [A browser showed one instance's data for another key](a-browser-showed-one-instance-for-another.md)
- [A clean stop broke off the writes that only passed through the node](a-clean-stop-broke-the-writes-that-passed-through.md)
- [A clean stop lost the answers that were on their way to other gateways](a-clean-stop-lost-answers-on-their-way.md)
- [No backup could be restored if a link led to a scratch directory](a-link-on-the-way-to-scratch-spoiled-every-backup.md)
- [A stopping node never asked clients to leave their connections](a-stopping-node-kept-its-clients.md)
- [A stopping node refused a browser's request on three connections in a row](a-stopping-node-dismissed-new-connections.md)
- [A node was drained and removed with a service's last copy](a-node-was-removed-with-the-last-copy.md)
- [A node that was away during a deploy said that the service did not exist](a-node-that-was-away-denied-a-service.md)
- [A deleted service's member denied its successor](a-deleted-services-member-denied-its-successor.md)
- [A name server that was cut off denied another](a-name-server-denied-another.md)
- [A node that had only just been cut off said that a new service did not exist](a-node-that-had-just-been-cut-off-denied-a-service.md)
- [A test took a node for live that its peers had given up](a-test-took-a-starved-node-for-live.md)
- [A restore under another name turned writes into reads](a-renamed-service-lost-its-routes.md)
- [A busy app was taken for dead](a-full-listen-queue-was-taken-for-death.md)
- [A full listen queue left a write in doubt](a-full-listen-queue-left-a-write-in-doubt.md)
- [A stopping node told waiting clients that they had left](a-stopping-node-said-that-clients-had-left.md)
- [A stopping node still told writers that they had left](a-stopping-node-said-that-writers-had-left.md)
- [A pattern with a host hid a write](a-pattern-with-a-host-hid-a-write.md)
- [A Compose file's tmpfs inside a volume was replicated](a-tmpfs-in-a-volume-was-replicated.md)
- [Cut-off sites went on queueing by a spec that a deploy had replaced](cut-off-sites-queued-by-an-old-spec.md)
- [After a rebuild of the catalog, a leader's old record undid later ones, or was ignored](a-leader-wrote-back-an-old-record.md)
- [After a rebuild of the catalog, a leader lost its service's host, or forgot one that it had given up](a-leader-forgot-the-deploys-that-it-had-missed.md)
- [A deploy succeeded while its new host led nowhere](a-deploy-succeeded-while-its-new-host-led-nowhere.md)
- [A host that was given up was forgotten with its release](a-host-was-forgotten-with-its-release.md)
- [A clean stop of the primary's node killed a slow write](a-clean-stop-killed-a-slow-write.md)
- [What an app saved as it stopped was dropped on a narrow link](what-an-app-saved-as-it-stopped-was-dropped.md)
- [A drain succeeded though a live node had never heard of it](a-node-never-heard-of-its-drain.md)
- [A drained node took a new copy](a-drained-node-took-a-new-copy.md)
- [Members that missed a recovery or a deletion never heard of it from their peers](members-never-heard-of-a-recovery-from-their-peers.md)
- [A write that was acknowledged after a forced deletion was erased](a-write-after-a-forced-deletion-was-erased.md)
- [With one site down, a clean restart could stop the service (partly open)](a-clean-restart-left-no-proof.md)
- [After a rebuild of the catalog, nodes with new disks never knew a service that had no leader](a-service-without-a-leader-was-unknown-after-a-rebuild.md)
- [After a rebuild of the catalog, another tenant could take the host of a service that had no leader](a-lost-services-host-went-to-another-tenant.md)
- [Hearsay brought back a service that ee1446f had deleted](hearsay-outranked-a-tombstone.md)
- [A dead node was called empty, though it had a service that the catalog lacked](a-dead-node-was-removed-with-a-service-that-the-catalog-lacked.md)
- [Removing a node took the last image of a release](a-removal-took-the-last-image.md)
- [`Connection: close` hung Webdis on any long write](connection-close-hung-webdis.md)
- [Two crashes, however far apart, made Webdis hang on long writes for good](two-crashes-made-webdis-hang-for-good.md)
- [A large body never crosses a narrow link within `request_timeout`](a-live-body-never-crossed-a-narrow-link.md)
- [A write of 35 s had the app killed, with 30 of its 35 rows saved](a-slow-write-had-the-app-killed.md)
- [Behind a TCP load balancer, one client's crowd shed the others](a-crowd-behind-a-load-balancer-shed-others.md)
- [A deploy refused all writes while it waited for a slow one](a-deploy-refused-writes-behind-a-slow-one.md)
- [An empty cut cost a stream two round trips](an-empty-cut-cost-two-round-trips.md)
- [A tenant's own HTTP connections had no bound on memory](a-tenants-own-connections-had-no-bound-on-memory.md)
- [A killed app ended its connections cleanly](a-killed-app-ended-its-connections-cleanly.md)
- [A reused link number leaked its place](a-reused-link-number-leaked-its-place.md)
- [A stream that its member had opened dropped its last bytes](an-offered-stream-dropped-its-last-bytes.md)
- [A long poll that was over 20 s old was not run again at a move](an-old-long-poll-was-not-run-again.md)
- [Chunk sizes became part of an answer that said HTTP/1.0](chunk-sizes-became-part-of-an-answer.md)
- [A space before a colon hid a field of the app's answer](a-space-before-a-colon-hid-a-field.md)
- [A backup to a link or a pipe said "saved", and went elsewhere](a-backup-to-a-link-went-elsewhere.md)
- [A recovery forgot `placement pin` and `pause`, and that a write had been running](a-recovery-forgot-its-orders.md)
- [A full primary that slept between writes never sought room](a-full-primary-that-slept-never-sought-room.md)
- [A tenant's writes were refused on a small disk that had room to spare](a-tenant-was-refused-with-room-to-spare.md)
- [A tenant's burst took a neighbour's room](a-tenants-burst-took-a-neighbours-room.md)
- [A page at another origin could not read a 202, or Driftwell's errors](a-page-at-another-origin-cannot-read-a-202.md)
- [Large queued writes never crossed a narrow link](large-queued-writes-never-crossed-a-narrow-link.md)
- [A queued write was given up while its bytes were still moving](a-queued-write-was-given-up-while-its-bytes-moved.md)
- [A deposed primary said that a queued write had no record](a-deposed-primary-had-no-record.md)
- [A standby kept an earlier release's `disposable` list](a-standby-kept-an-old-disposable-list.md)
- [A group that was restored to before a deploy never served, and its next release got the lost one's spec](a-lost-release-kept-its-number.md)
- [A queued write ran twice after its service's members were restored](a-restored-ledger-was-younger-than-its-dates.md)
- [A gateway's key could run again after its service's members were restored](a-key-from-a-lost-version-ran-again.md)
- [A write was called `in-doubt` because its key was ahead of a primary](a-key-that-was-ahead-was-called-in-doubt.md)
- [A queued write whose key was ahead ran after `in-doubt`](a-queued-write-with-a-key-that-was-ahead-ran-after-in-doubt.md)
- [A gateway with a full disk lost large answers](a-gateways-full-disk-lost-answers.md)
- [`verify` could say that sound copies differ](a-retried-pin-made-copies-differ.md)
- [`status` said redundant while the backup could not reach the witness](redundant-with-a-broken-link.md)
- [A first deploy failed on a broken link, and nothing repaired one](a-first-deploy-failed-on-a-broken-link.md)
- [`status` said redundant while the backup was far behind](redundant-with-a-backup-far-behind.md)
- [A queued write that had been cleared came back](a-cleared-write-came-back.md)
- [A malformed stamp was decoded](a-malformed-stamp-was-decoded.md)
- [A restart lost a cut-off site's stamps](a-restart-lost-a-cut-off-sites-stamps.md)
- [Queued writes yielded to live requests until they expired](queued-writes-yielded-until-they-expired.md)
- [A move stopped its app again and again, and never ended](a-move-stopped-its-app-again-and-again.md)
- [A clean stop sent an app's last writes several times over a narrow link](a-stop-sent-a-dump-many-times.md)
- [A backup did not hear that its primary had stopped](a-backup-did-not-hear-that-its-primary-had-stopped.md)
- [A clean stop cut short the start that it had caused](a-stop-cut-short-the-start-that-it-had-caused.md)
- [A move to a site chose the copy that had no vote](a-move-chose-the-copy-without-a-vote.md)
- [A clean stop gave up on an answered write that was still committing](a-clean-stop-gave-up-on-a-write-that-was-committing.md)
- [A clean stop dropped what an app had saved for a sleep or a move](a-clean-stop-dropped-an-earlier-grace.md)
- [An app's grace ran out while its mount was held](a-grace-ran-out-behind-a-backlog.md)
- [A backup held half of a write that had got `no-answer`](a-backup-held-half-of-an-unanswered-write.md)
- [`salvage` left writes out in silence if a log was damaged](a-damaged-log-was-salvaged-in-silence.md)
- [An export that failed erased another that had succeeded](a-failed-export-erased-another.md)
- [systemd left a daemon down after a crash](systemd-left-a-crashed-node-down.md)
- [A `Location` said that a write which had run did not](a-location-denied-a-write-that-had-run.md)
- [A `Location` gave its last word on a write that still waited](a-location-gave-up-on-a-write-that-waited.md)
- [A node took its vote to another voter's site](a-node-took-its-vote-to-another-voters-site.md)
- [A service that was restored under another name did not know a retry](a-renamed-service-did-not-know-a-retry.md)
- [A broken download passed for a damaged backup](a-broken-download-passed-for-damage.md)
- [A restored member of the catalog panicked](a-restored-catalog-member-panicked.md)
- [An old tombstone erased a restored service](an-old-tombstone-erased-a-restored-service.md)
- [A late `delete` erased the next service of that name](a-late-delete-erased-the-next-service.md)
- [A control group that could not be read passed for empty](a-group-that-could-not-be-read-passed-for-empty.md)
- [A restored catalog ended a node that had changed its site](a-restored-catalog-ended-a-node-that-had-changed-its-site.md)
- [A rebuilt catalog passed for the old one](a-rebuilt-catalog-passed-for-the-old-one.md)
- [A deletion or a recovery forgot the hosts that its node had missed](an-ending-forgot-the-hosts-that-it-had-missed.md)
- [`status` told of an election while the primary was only out of reach](status-told-of-an-election-that-was-not.md)
- [A deleted service came back after a restore](a-deleted-service-came-back-after-a-restore.md)
- [A node whose new disk was full ended by itself](a-node-on-a-full-new-disk-ended.md)
- [A recovered service acknowledged a deploy on one copy](a-recovered-service-acknowledged-a-deploy-on-one-copy.md)
- [`exec` crashed PostgreSQL](exec-crashed-postgresql.md)
- [`secrets set` misread a .env file](secrets-were-misread.md)
- [A repeated flag was dropped](a-repeated-flag-was-dropped.md)
- [A Compose volume that two services shared was empty for one](a-shared-compose-volume-was-empty.md)
- [A planned stop killed the app, and sleep killed its jobs](a-planned-stop-killed-the-app.md)
- [A planned stop still cut two kinds of save short](a-planned-stop-cut-saves-short.md)
- [A stop of all nodes lost what the app saved](a-stop-of-all-nodes-lost-the-save.md)
- [A move behind a small save never ended](a-move-behind-a-small-save-never-ended.md)
- [A comment in a .env file became a password](a-comment-became-a-password.md)
- [A hangup left part of an export](a-hangup-left-part-of-an-export.md)
- [`OPTIONS *` was answered by the library](options-star-was-answered-by-the-library.md)
- [A command's terminal ended early](a-commands-terminal-ended-early.md)
- [An import wrapped distant times](an-import-wrapped-distant-times.md)
- [A copy showed an inferred commit that a later read lacked](a-copy-showed-an-inferred-commit.md)
- [A node that had missed many deploys did not follow the catalog again](a-node-that-missed-many-deploys-lost-the-catalog.md)
- [A test of the catalog's date trusted its random load](a-test-of-the-catalogs-date-trusted-its-load.md)
- [A client that hung up made others wait for a primary that was out of reach](a-client-that-hung-up-ended-an-outage.md)
- [A voter that was being removed let an old disk resume](a-leaving-voter-let-an-original-in.md)
- [A voter that came back and went off again blocked `node vouch`](a-voter-that-went-off-again-blocked-a-word.md)
- [A write that was queued after a deletion was erased](a-write-queued-after-a-deletion-was-erased.md)
- [A drain showed queued writes to another tenant](a-drain-showed-queued-writes-to-another-tenant.md)
- [A purge erased a copy that it had not listed](a-purge-erased-a-copy-that-it-had-not-listed.md)
- [Queued writes expired at once under a primary of the previous release](writes-expired-at-once-under-an-old-primary.md)
- [A withdrawn deploy ended a service that had served](a-withdrawn-deploy-ended-a-service-that-had-served.md)
- [With f sites down, a clean stop was worse than a kill](a-clean-stop-was-worse-than-a-kill.md)
- [A backup that reached only the primary was never replaced](a-backup-that-reached-only-the-primary-stayed.md)
- [A revocation in a sealed catalog undid a tenant's later changes](a-revocation-under-seal-undid-later-changes.md)
- [An original did not know what its copy had answered, and let an old disk in](an-original-did-not-know-what-its-copy-had-answered.md)
- [Converting a Compose file dropped workers, `init` and parts of health checks](compose-dropped-workers-and-settings.md)
- [A move left the primary without a near voter](a-move-left-the-primary-without-a-near-voter.md)
- [The planner forgot a swing that went on](the-planner-forgot-a-swing-that-went-on.md)
- [The write log dropped a true writeback, and a cut lacked a finished write](the-write-log-dropped-a-true-writeback.md)
- [A cut's copy of a disposable file undid its truncation](a-copy-of-a-disposable-file-undid-its-truncation.md)
- [A restore across a deletion ran undone writes again](a-restore-across-a-deletion-forgot-keys.md)
- [A restore overfilled the ledger, and writes were refused](a-restore-overfilled-the-ledger.md)
- [A restore undid a change of secrets that ran beside it](a-restore-undid-a-change-of-secrets.md)
- [A restore raised the level, and left weak reads at a cut-off site](a-restore-left-weak-reads-at-a-cut-off-site.md)
- [A delete erased writes that were not archived](a-delete-erased-writes-that-were-not-archived.md)
- [A delete trusted a damaged archive](a-delete-trusted-a-damaged-archive.md)
- [A full disk refused a delete](a-full-disk-refused-a-delete.md)
- [An idle namesake kept a deleted service's archive](an-idle-namesake-kept-a-deleted-archive.md)
- [An interrupted delete erased later writes](an-interrupted-delete-erased-later-writes.md)
- [A short segment hid a longer one](a-short-segment-hid-a-longer-one.md)
- [Undated writes were left out of a restore](undated-writes-were-left-out-of-a-restore.md)
- [A follower's late dates hid writes](a-followers-late-dates-hid-writes.md)
- [A timeline's end passed for later times](a-timelines-end-passed-for-later-times.md)
- [An undo passed over the last writes](an-undo-passed-over-the-last-writes.md)
- [The moments before a crash could not be restored](the-moments-before-a-crash-could-not-be-restored.md)
- [A restart left the last writes out of the archive](a-restart-left-the-last-writes-out-of-the-archive.md)
- [A lost end passed the check of an archive](a-lost-end-passed-the-check-of-an-archive.md)
- [A restore went back before acknowledged writes](a-restore-went-back-before-acknowledged-writes.md)
- [A late base hid later writes](a-late-base-hid-later-writes.md)
- [An outage after a restore left a gap](an-outage-after-a-restore-left-a-gap.md)
- [A store that was left lacked the last writes](a-store-that-was-left-lacked-the-last-writes.md)
- [A new tenant got the archives of a lost one](a-new-tenant-got-the-archives-of-a-lost-one.md)
- [A primary without the store raised no alert](a-primary-without-the-store-raised-no-alert.md)
- [A pruned image counted as stored](a-pruned-image-counted-as-stored.md)
- [The archive of a forgotten key could not be erased](the-archive-of-a-forgotten-key-could-not-be-erased.md)
- [A backup failed while a part was sent again](a-backup-failed-while-a-part-was-sent-again.md)
- [An abandoned history passed for the latest](an-abandoned-history-passed-for-the-latest.md)
- [Two crashes in quick succession left a gap in the archive](two-quick-crashes-left-a-gap.md)
- [A store hid the end of a history](a-store-hid-the-end-of-a-history.md)
- [A slow copy was archived with a late time](a-slow-copy-was-archived-with-a-late-time.md)
- [A delete erased copies that the archive was owed](a-delete-erased-copies-that-the-archive-was-owed.md)
- [A wrong clock held jobs back](a-wrong-clock-held-jobs-back.md)
- [A small disk kept no log for the archive](a-small-disk-kept-no-log-for-the-archive.md)
- [A narrow link stopped the archive](a-narrow-link-stopped-the-archive.md)
- [A renewal did not mend a release](a-renewal-did-not-mend-a-release.md)
- [A move lost a release's image](a-move-lost-a-releases-image.md)
- [An image was pruned as it was found](an-image-was-pruned-as-it-was-found.md)
- [A name decided whose archive was erased](a-name-decided-whose-archive-was-erased.md)
- [`archive check` missed lost objects](archive-check-missed-lost-objects.md)
- [Unarchived writes were uploaded later](unarchived-writes-were-uploaded-later.md)
- [An archive that was left never expired](a-left-archive-never-expired.md)
- [A tenant's store used up nodes' memory](a-tenants-store-used-up-nodes-memory.md)
- [A primary without the store archived nothing, in silence](a-primary-without-the-store-archived-nothing.md)
- [Going back undid a service's safeguards](going-back-undid-safeguards.md)
- [Half a restore waited for a lost site](half-a-restore-waited-for-a-lost-site.md)
- [A partial copy froze with its source](a-partial-copy-froze-with-its-source.md)
- [A waiting app got a serving one killed](a-waiting-app-got-a-serving-one-killed.md)
- [Two primaries disagreed about a voter](two-primaries-disagreed-about-a-voter.md)
- [A starved primary served reads, and refused writes](a-starved-primary-served-reads-and-refused-writes.md)
- [A retried deploy left out an image that no node had](a-retried-deploy-left-out-its-only-image.md)
- [A burst of deploys lost its connection](a-burst-of-deploys-lost-its-connection.md)
- [A restart forced a refused release on every instance](a-restart-forced-a-refused-release.md)
- [The check of a release rested on one node's memory](the-state-check-rested-on-memory.md)
- [A stopped service took a secret with which it could not start](a-stopped-service-took-a-bad-secret.md)
- [A second restart did nothing](a-second-restart-did-nothing.md)
- [`start` and a repeated deploy succeeded while the app was down](start-succeeded-while-the-app-was-down.md)
- [Without the catalog, a started service was called stopped](a-started-service-was-called-stopped.md)
- [A rollback did nothing after a default had changed](a-rollback-stopped-at-a-changed-default.md)
- [A release whose sidecar kept crashing was deployed](a-crashing-sidecar-was-deployed.md)
- [A deploy erased files outside `state` in silence](a-deploy-erased-files-in-silence.md)
- [Adding a second directory erased the first one's attributes](a-second-directory-erased-attributes.md)
- [`recover` undid releases in silence](recover-undid-releases-in-silence.md)
- [A release missed an instance that was being made](a-release-missed-an-instance-being-made.md)
- [Lowering `instances.max` got a tenant past its limit](lowering-max-passed-a-tenants-limit.md)
- [No instance was current in a service's first release](the-first-release-was-not-current.md)
- [A secret's block kept a carriage return](a-secrets-block-kept-a-carriage-return.md)
- [`exec` altered arguments that were not UTF-8](exec-altered-arguments.md)
- [A step in a day field ran a job on other days than cron would](a-cron-step-ran-on-other-days.md)
- [A job's time was skipped in a failover](a-missed-time-was-skipped.md)
- [A job ran for a time at which its service was stopped](a-job-ran-for-a-time-while-stopped.md)
- [A job ran for a time within the first deploy](a-job-ran-during-the-first-deploy.md)
- [A move killed a running command or job](a-move-killed-a-command.md)
- [The alarm about a wrong `state` passed over some files, and a failover silenced it](a-failover-silenced-the-state-alarm.md)
- [The alarm about a wrong `state` was ten seconds old](the-alarm-was-ten-seconds-old.md)
- [A job could overlap itself across a failover, or repeat a time after a restore](a-job-overlapped-itself-across-a-failover.md)
- [A sidecar that first crashed after two seconds was deployed, and took its service down](a-sidecar-that-crashed-late-took-its-service-down.md)
- [A drain, or a move off an ailing node, killed a running command or job](a-drain-killed-a-command.md)
- [A release history outgrew a message between nodes](a-history-outgrew-a-message.md)
- [Sleep killed the second of two programs, and a sidecar that was not done](sleep-killed-a-second-program.md)
- [A script without its interpreter seemed to have run](an-unstartable-script-exited-255.md)
- [The last output of a job or a release was from its middle](the-last-output-was-not-the-last.md)
- [Apps inherited an ignored SIGHUP](apps-inherited-an-ignored-hangup.md)
- [A forced secret forced a refused release on instances](a-forced-secret-forced-refused-code.md)
- [The state check trusted a start that came before the data](the-state-check-trusted-an-old-start.md)
- [Sleep erased a command's files in silence](sleep-erased-files-in-silence.md)
- [A pin that waited for a command kept scheduled jobs from running](a-pin-starved-scheduled-jobs.md)
- [In mid-upgrade, an instance that has kept its release does not start again](an-old-node-does-not-start-an-instance.md)
- [A failed deploy's calls to another service stay done](a-failed-deploy-kept-its-calls.md)
- [An instance that was restored to the middle of a deploy never took that release](a-restored-instance-never-took-the-release.md)
- [Two releases ran a job for one time](two-releases-ran-one-time.md)
- [A stop without the catalog could not be undone](a-stop-without-the-catalog-could-not-be-undone.md)
- [A stopped service refused writes that it should have queued](a-stopped-service-refused-fallback-writes.md)
- [A reader could not set an attribute to the value that it had](a-reader-could-not-set-an-attribute-as-it-was.md)
- [Calls were spread on a full link, and their connections never closed](calls-were-spread-on-a-full-link.md)
- [Three faults in holding syncs](three-faults-in-holding-syncs.md)
- [An image could be pruned under a deploy that had just found it](an-image-was-pruned-under-a-deploy.md)
- [One request from far away earned a service a copy](one-request-earned-a-copy.md)
- [No successor slept while the catalog was down](no-successor-slept-without-the-catalog.md)
- [A lost copy kept its sleeping leader open for an hour](a-lost-copy-kept-its-leader-open.md)
- [A key was founded twice, and four more bugs of instances](a-key-was-founded-twice.md)
- [A used key began empty after its directory had gone back](a-used-key-began-empty.md)
- [A failover of a directory stopped all new keys](a-failover-stopped-new-keys.md)
- [After a power cut, one node that stays down stops all new keys (open)](a-power-cut-and-a-lost-node-stop-new-keys.md)
- [Instances kept the release that a restore had undone](instances-kept-an-undone-release.md)
- [A restore passed a tenant's limit on instances](a-restore-passed-a-limit-on-instances.md)
- [A delete succeeded while an instance took writes](a-delete-missed-an-instance.md)
- [Deploys that raced passed a tenant's limit on instances](racing-deploys-passed-a-limit.md)
- [Claims whose replies were lost filled `max`](lost-claims-filled-max.md)
- [One cut link made a gateway refuse healthy keys](a-cut-link-hid-the-directory.md)
- [An instance issued tokens that were later taken for forged](an-instance-issued-tokens.md)
- [A new key waited a minute for a site that had just been lost](a-new-key-waited-for-a-lost-site.md)
- [In mid-upgrade, `start` left an instance stopped](start-failed-in-mid-upgrade.md)
- [A failed release erased an instance's files in silence](an-instance-erased-files-in-silence.md)
- [A deleted key was refused for good after its directory had gone back](a-deleted-key-was-refused-for-good.md)
- [Thousands of instances rejoined at once](thousands-of-instances-rejoined-at-once.md)
- [A late check hid a reader's call to the outside](a-late-check-hid-a-readers-call-out.md)
- [Witnesses chased the load, and a founder that handed over never finished](witnesses-chased-the-load.md)
- [A cached page passed between logins](a-cached-page-passed-between-logins.md)
- [`immutable` outranked a read's level and its token](immutable-outranked-the-level.md)
- [The cache served an earlier release than the client had seen](the-cache-served-an-earlier-release.md)
- [A write left its URL in the cache](a-write-left-its-url-in-the-cache.md)
- [A wrong static route gave private files to strangers](a-wrong-static-route-leaked.md)
- [A gateway's old record opened a private service](an-old-record-opened-a-private-service.md)
- [A private release stranded its queued writes](a-private-release-stranded-its-queue.md)
- [A rollback left an instance's reads weak](a-rollback-left-an-instances-reads-weak.md)
- [One cancelled `fetch` made a browser's other writes run twice](a-cancelled-fetch-doubled-other-writes.md)
- [A queued write that was redirected vanished](a-redirected-queued-write-vanished.md)
- [A key was forgotten before its last hop](a-key-was-forgotten-before-its-last-hop.md)
- [A saved response went to another caller](a-saved-response-went-to-another-caller.md)
- [Strangers had a private address](strangers-had-a-private-address.md)
- [`logs` showed a secret when another line landed inside it](another-line-landed-inside-a-secret.md)
- [One client's refused writes held up everybody's queue](refused-writes-held-up-the-queue.md)
- [Cleared cookies let a read show less than a stream had](cleared-cookies-lost-a-streams-mark.md)
- [A login form replaced a static file in the cache](a-login-form-replaced-a-static-file.md)
- [A stated list of callers was taken for the default](a-stated-list-of-callers-was-ignored.md)
- [Strangers made instances of a private service](strangers-made-instances-of-a-private-service.md)
- [A static file passed the app's check of addresses](a-static-file-passed-a-check-of-addresses.md)
- [A trusted proxy passed on a client's forged headers](a-proxy-passed-on-forged-headers.md)
- [`node vouch` exits 0 while the service stays down](vouch-exited-0-while-the-service-was-down.md)
- [A busy host refused requests that it could have served](a-busy-host-refused-what-it-could-serve.md)
- [Many small services saturated a node, and nothing was refused](many-small-services-saturated-a-node.md)
- [An overload seemed to be over while the limit doubled](an-overload-seemed-over-while-the-limit-doubled.md)
- [A starved app was given too few requests](a-starved-app-was-given-too-few-requests.md)
- [A node that had run an older program kept records without their newer fields](an-old-program-stripped-the-catalogs-records.md)
- [A restored catalog kept a host that had been given up](a-restored-catalog-kept-a-freed-host.md)
- [A release that was too large for the catalog could never be replaced](a-release-was-too-large-for-the-catalog.md)
- [Over a slow link, a node never finished reading the catalog](a-slow-link-never-loaded-the-catalog.md)
- [`verify` exited 1 for a service that was only being deployed](verify-exited-1-without-a-verdict.md)
- [With live readers, a sleeping service's copy serves no reads when it is cut off](a-sleeping-copy-served-no-weak-reads.md)
- [A service was called redundant before its voters knew of their repair](redundant-was-said-before-the-voters-knew.md)
- [With short-lived keys, the gateway's own retry runs a write twice](short-keys-doubled-one-request.md)
- [A new account inherited a closed one's data](a-new-account-inherited-a-closed-one.md)
- [A restore with a used request ID skipped admission](a-restore-with-a-used-id-skipped-admission.md)
- [A restore without room stopped a healthy service](a-restore-without-room-stopped-the-service.md)
- [A restored service was down behind other services' copies](a-restored-service-waited-behind-other-copies.md)
- [Two backups in one second got one name](two-backups-got-one-name.md)
- [After a restore of a whole service, a later instance ran an undone write again](a-later-instance-ran-an-undone-write-again.md)
- [A restore that waited at its prompt undid `private`](a-waiting-restore-undid-private.md)
- [A restore in place stranded a service's instances](a-restore-stranded-instances.md)
- [`key: host` took a host that was reserved for another tenant](keys-in-the-host-took-a-reserved-host.md)
- [Any tenant could stop the deploys of another's `key: host` service](an-internal-host-blocked-anothers-deploys.md)
- [A certificate that was not yet valid displaced the wildcard](a-future-certificate-displaced-the-wildcard.md)
- [The name server denied a name above a host](dns-denied-a-name-above-a-host.md)
- [Sound image archives were refused](sound-image-archives-were-refused.md)
- [A late PROXY header reached the app](a-late-proxy-header-reached-the-app.md)
- [Pages at other origins could not read most refusals](other-origins-could-not-read-a-refusal.md)
- [Some gRPC trailers vanished](some-grpc-trailers-vanished.md)
- [A gRPC call that its server had turned away was in doubt](a-call-that-its-server-turned-away-was-in-doubt.md)
- [A link from a scratch directory failed an import](a-link-from-scratch-failed-an-import.md)
- [`restore --check` refused a sound backup on another CPU](a-backup-was-invalid-on-another-cpu.md)
- [A seed or an image lost extended attributes](a-seed-lost-its-attributes.md)
- [`check` made an API and uploads static](check-made-a-prefix-static.md)
- [A Compose file's one-off job ran at every start](a-one-off-job-ran-at-every-start.md)
- [A port on 127.0.0.1 became the public app](a-local-port-became-public.md)
- [Some Compose override files were not merged](override-files-were-missed.md)
- [A volume was folded into the one around it](a-nested-volume-was-folded.md)
- [`check` offered `keep_alive` for ports that it had not tried](keep-alive-was-tried-on-one-port.md)
- [`check` passed a wrong `static` route or `keep_alive`](check-passed-keys-untried.md)
- [`check` compared no headers](check-compared-no-headers.md)
- [A Compose file's proxy called the app from its loopback](a-proxy-called-from-the-loopback.md)
- [`check` took lost data for a lost session](check-took-lost-data-for-a-lost-session.md)
- [`check --write` replaced a route's stated level](check-replaced-a-stated-level.md)
- [`check` missed a `GET` that changes a file once](check-missed-a-get-that-writes-once.md)
- [A Compose file's backup job got a frozen copy of the database](a-backup-job-got-a-frozen-copy.md)
- [A shared directory began empty, though an image had files there](a-shared-directory-began-empty.md)
- [A migration started before its database](a-migration-started-before-its-database.md)
- [`validate` took routes that could not match what was meant](a-route-could-not-match.md)
- [A converted spec showed its passwords to every account](a-converted-spec-showed-its-passwords.md)
- [A deleted service came back public, with a replaced secret](a-deleted-service-came-back-public.md)
- [A copy that was restored to be looked at acted for its original](a-renamed-restore-acted-for-its-original.md)
- [`restore --spec` ignored the spec's `files`](a-restore-ignored-its-specs-files.md)
- [A backup's download could neither resume nor time out](a-backups-download-could-not-resume.md)
- [`verify` passed a copy whose index was damaged](verify-passed-a-damaged-index.md)
- [A restore waited a minute for a copy at a site that had just been lost](a-restore-waited-for-a-dead-copy.md)
- [One power cut made a restore need `--force`](a-stranded-restore-needed-force.md)
- [A restore that failed left its service down](a-failed-restore-left-the-service-down.md)
- [A restore gave up on a copy that was only slow, or waiting its turn](a-restore-gave-up-on-a-slow-copy.md)
- [A restore whose node was drained blamed an app that served](a-drained-restore-blamed-its-app.md)
- [A service that was deleted amid writes could not be restored](a-cut-after-the-tombstone-spoiled-the-archive.md)
- [A time just after a restore gave the state that it had undone](a-time-after-a-restore-gave-the-undone-state.md)
- [A restore that finished without its node could not be undone by its printed time](a-restore-without-its-node-could-not-be-undone.md)
- [A restore turned the archive off](a-restore-turned-the-archive-off.md)
- [A recovery archived a service that had `archive: none`](a-recovery-archived-what-was-not-to-be.md)
- [In mid-upgrade, `archive check` went to an old node](archive-check-went-to-an-old-node.md)
- [Writes waited while a first base was archived to their disk](a-first-base-stalled-writes.md)
- [A restored backup brought back its old `archive`](a-backup-brought-back-its-old-archive.md)
- [A rollback after a restore found no image](a-rollback-after-a-restore-found-no-image.md)
- [A recovery did not say that its store's secrets might be lost](a-recovery-did-not-name-its-stores-secrets.md)
- [A restored app can fail only as the primary (open)](a-restored-app-fails-only-as-the-primary.md)
- [A crash during the first base leaves a gap](a-crash-during-the-first-base-leaves-a-gap.md)
- [An export cannot pass its filesystem's limit (open)](an-export-cannot-pass-its-filesystems-limit.md)
- [A lost cluster's last writes are not in its archive (open)](a-lost-clusters-last-writes-are-not-archived.md)
- [A primary's wrong clock makes a restore choose another moment](a-wrong-clock-chooses-another-moment.md)
- [A restore ran undone writes again if the archive had ended before the service](a-restore-ran-writes-again-that-its-archive-never-saw.md)
- [A deleted service's restore went back to a store that its owner had left](a-restore-went-back-to-a-store-that-its-owner-had-left.md)
- [A recovered instance was archived against its service's spec](a-recovered-instance-was-archived-against-its-spec.md)
- [An outage of the store during a restore in place leaves a gap](an-outage-in-mid-restore-leaves-a-gap.md)
- [A command that reached an old node skipped the new checks](a-command-reached-an-old-node.md)
- [A node that went back erased the writes that it took after a deletion](going-back-erased-late-writes.md)
- [A revoked token worked while the catalog was sealed](a-revoked-token-worked-in-a-sealed-catalog.md)
- [A tombstone that named no history erased one](a-tombstone-without-a-history-erased-one.md)
- [A queued write's `Location` showed its response to anybody](a-location-showed-its-response-to-anybody.md)
- [`logs` showed both halves of a short secret](both-halves-of-a-short-secret-showed.md)
- [A move ended a gRPC call inside a message](a-grpc-call-ended-inside-a-message.md)
- [One service's hanging writes got every other caller barred](one-caller-got-all-callers-barred.md)
- [A move broke off a large download](a-move-broke-a-download.md)
- [A live feed stayed open and silent after a move](a-live-feed-went-silent-after-a-move.md)
- [A move breaks off a download if the service has session reads (open)](a-move-breaks-a-sessions-download.md)
- [A client on a slow link lost its downloads](a-slow-link-lost-its-downloads.md)
- [A gateway that was cut off from the members used no other node](a-cut-off-member-used-no-other-node.md)
- [A reader showed half of a `GET` that wrote and sent events](a-reader-showed-half-of-a-get.md)
- [A move stopped a streamed write that was still at work](a-move-stopped-a-streamed-write.md)
- [A release that opened the wrong store passed for want of a baseline](a-wrong-store-passed-for-want-of-a-baseline.md)
- [A planned stop did not wait for a start that followed a crash](a-stop-did-not-wait-for-a-second-start.md)
- [A job's time was given up during a slow start](a-job-was-given-up-during-a-slow-start.md)
- [`check` passed an app that `kill -9` empties](check-passed-an-app-that-a-kill-empties.md)
- [`check` passed what it had not compared](check-passed-what-it-had-not-compared.md)
- [`check` did not try three things that a spec vouches for](check-did-not-try-all-that-was-vouched-for.md)
- [The API took routes that cannot match](the-api-took-routes-that-cannot-match.md)
- [A chain of redirects that came back to a URL looped for ever](a-chain-of-redirects-that-returned-looped.md)
- [A proxy for HTTP stayed at a node that was cut off](a-proxy-for-http-stayed-at-a-cut-off-node.md)
- [What an app sent to another service as it stopped was dropped at its exit](a-last-call-was-dropped-at-exit.md)
- [A slow app lost an upload that its client had finished](a-slow-app-lost-a-finished-upload.md)
- [A move stopped a streamed write that had changed no file for a while](a-move-stopped-a-silent-streamed-write.md)
- [A reader showed half of a gRPC call](a-reader-showed-half-of-a-grpc-call.md)
- [`init --compose` made no directory for an inner volume or a `tmpfs`](compose-made-no-mount-points.md)
- [`check --write` makes a read `static` that it has seen change](check-makes-a-read-static-that-it-saw-change.md)
- [`init --compose` drops a `tmpfs` over a directory of the image, and does not say so](init-drops-a-tmpfs-over-an-images-directory.md)
- [`init --compose` keeps a loader because of how it names its database](init-keeps-a-loader-that-waits-for-its-database.md)
- [`init --compose` makes a service public that the file publishes nowhere](init-makes-an-unpublished-service-public.md)
- [`init --compose` refuses a file that is mounted read-only over itself](init-refuses-a-file-that-is-mounted-over-itself.md)
- [`init --compose` gives a backup a frozen copy of a volume that is bound to a directory](init-splits-a-bound-volume-from-its-directory.md)
- [`init --compose` ignored `COMPOSE_ENV_FILES`](init-ignored-compose-env-files.md)
- [`init --compose` took a `.gitkeep` for data](init-took-a-gitkeep-for-data.md)
- [`init --compose` kept a seed that had a health check](init-kept-a-seed-that-had-a-health-check.md)
- [`init --compose` chose a login server as the app](init-chose-a-login-server-as-the-app.md)
- [`init --compose` made a bound volume read-only](init-made-a-bound-volume-read-only.md)
- [A job's time was skipped if a crashed primary was elected again](a-job-is-skipped-after-one-crash.md)
- [A service stayed down if its app ended just as a job or a command started](a-stop-beside-a-starting-job-wedges-the-service.md)
- [A revoked token works for about a second at a node with two bad links](a-revoked-token-works-for-a-second.md)
- [One node's damaged image kept a stopped service from starting](a-failed-release-repairs-no-image.md)
- [With `scratch`, `readers: live` shows half of a job that holds its lock](scratch-lets-readers-show-half-of-a-locked-job.md)
- [A primary with a nearly full disk refused all writes, and never handed over](a-nearly-full-primary-never-hands-over.md)
- [A replica's full disk stopped a service's writes, though a spare node had room](a-full-replica-is-not-replaced-by-a-spare-node.md)
- [A full witness stopped writes that had a quorum without it](a-full-witness-stopped-a-quorum.md)
- [One service's files ended small nodes](one-services-files-ended-small-nodes.md)
- [Files that were already stored could exhaust a node's memory](stored-files-could-end-a-node.md)
- [One upload, or a job, filled the replicas' disks](one-upload-filled-the-replicas-disks.md)
- [A witness with a full disk counted towards redundancy](a-full-witness-counted-as-redundancy.md)
- [A member with a slow disk did not count towards redundancy](a-slow-disk-was-no-redundancy.md)
- [An idle primary stayed on a full disk](an-idle-primary-stayed-on-a-full-disk.md)
- [A primary that returned to a node told its app that the disk was full](a-returning-primary-told-its-app-that-the-disk-was-full.md)
- [An upload for which there was no room got a reset, and not its 503](an-upload-without-room-was-reset.md)
- [A file that was saved again in place was cut short for a replica's disk](a-rewrite-was-cut-short-for-a-replicas-disk.md)
- [A service that has stopped growing was blamed for a replica's full disk](old-growth-is-blamed-for-a-replicas-disk.md)
- [A member never truncated the log that had filled its disk](a-member-never-truncated-the-log-that-filled-its-disk.md)
- [After all members restart, a copy on an old disk answers before it has caught up](an-old-disk-answers-before-it-has-caught-up.md)
- [A damaged entry in a running backup's log kept ending its member](a-damaged-log-keeps-ending-its-member.md)
- [A refused release passed when its deploy was repeated](a-refused-release-passed-when-repeated.md)
- [A power cut skips a job's time (open)](a-power-cut-skips-a-jobs-time.md)
- [A job's lock passes for a lifelong one, if it is held as the app becomes healthy](a-jobs-lock-passes-for-a-lifelong-one.md)
- [A rollback to an old default exited 0 and changed nothing](a-rollback-to-an-old-default-changed-nothing.md)
- [A restore after half a delete left instances stopped](a-restore-after-half-a-delete-left-instances-stopped.md)
- [A looping script held off sleep for an hour](a-looping-script-held-off-sleep.md)
- [A recovered instance refused the release that it ran](a-recovered-instance-refused-its-own-release.md)
- [The release that added a second directory could not be rolled back](a-second-directory-could-not-be-rolled-back.md)
- [A restore that was begun afresh left out all instances](a-repeated-restore-left-out-all-instances.md)
- [A rollback across the upgrade kept the new release's names](a-rollback-kept-the-new-names.md)
- [An old primary tried no secret of a stopped service](an-old-primary-tried-no-secret.md)
- [A file that its app had removed was called lost](a-removed-file-was-called-lost.md)
- [`node vouch` succeeded before its nodes had any members](a-word-came-before-the-members.md)
- [A stalled load generator failed the rolling restarts](a-stalled-generator-failed-rolling-restarts.md)
- [A test of the upgrade cut off sites that had no stamp yet](an-upgrade-test-cut-off-sites-without-a-stamp.md)
- [One service used up a node's descriptors](one-service-used-up-a-nodes-descriptors.md)
- [Empty connections got an app stopped](empty-connections-got-an-app-stopped.md)
- [One tenant used up the terminals](one-tenant-used-up-the-terminals.md)
- [A few addresses filled a queue or a ledger](a-few-addresses-filled-a-queue-or-a-ledger.md)
- [Stalled bodies kept a short disk](stalled-bodies-kept-a-short-disk.md)
- [A flood took every place that came free](a-flood-took-every-place-that-came-free.md)
- [A stranger used up the catalog's connections](a-stranger-used-up-the-catalogs-connections.md)
- [A cut-off node had the last word on a deploy](a-cut-off-node-had-the-last-word-on-a-deploy.md)
- [Floods that remain (open)](floods-that-remain.md)
- [Leaks that remain (open)](leaks-that-remain.md)
- [Starved nodes never finished their handshakes](a-late-greeting-was-never-awaited.md)
- [A machine and its copy could keep each other from being found](twins-kept-each-other-from-answering.md)
- [A copy slowed to 25 MB/s on a link that lost packets at random](random-losses-starved-a-copy.md)
- [Two lossy sites hid each other](two-lossy-sites-hid-each-other.md)
- [A primary stayed on a noisy host while its writes waited for seconds](an-overloaded-primary-stayed-on-a-noisy-host.md)
- [A voter that was restarting dropped the proof that it had just been given](a-restarting-holder-dropped-a-new-proof.md)
- [Seventeen crashes that no peer saw cost a vote](a-crash-loop-cost-a-vote.md)
- [With f = 2, a rebooted voter was never taken back while a half-rebuilt one was down](a-rebooted-voter-was-never-taken-back.md)
- [Without the catalog, restarted voters wait, and only f are replaced (open)](voters-wait-for-the-catalog.md)
- [A crash of the third voter stops a service whose passing vote has lost its site (open)](a-crash-elsewhere-defeated-a-passing-votes-rescue.md)
- [An old disk resumed by a proof that was off during an operator's word](an-old-disk-resumed-after-a-word.md)
- [The last node of a cluster could wait ten seconds for one that had stopped](the-last-node-waited-for-a-stopped-one.md)
- [Remedies for slow nodes come late, or go far (open)](remedies-for-slow-nodes-come-late-or-go-far.md)
- [Writes stop if no node can replace a lost copy (open)](writes-stop-without-room-for-a-lost-copy.md)
- [One service in a hundred begins two copies as its demand first swings (open)](a-first-swing-began-two-copies.md)
- [A stale record held up a host, though a peer knew better](a-stale-record-held-up-a-host.md)
- [A catalog that is restored without notice denies a later service](a-catalog-that-is-restored-without-notice.md)
- [Busy instances stay on a machine that they saturate](busy-instances-crowd-one-machine.md)
- [In a process that was short of CPU, connections were opened faster than they were closed](closes-queued-in-a-starved-process.md)
- [One full or failed disk refused its site's new keys](a-bad-disk-refused-a-sites-new-keys.md)
- [One failed disk made new keys at sound sites wait for a minute](a-failed-disk-stalled-new-keys-everywhere.md)
- [`start` called a port wrong that had served](start-called-a-port-wrong-that-had-served.md)
- [The loss of one node left the keys that it was making stuck](a-census-made-a-half-made-key-ready.md)
- [A gateway outside a service's sites kept its bodies on disk](a-gateway-abroad-kept-bodies-on-its-disk.md)
- [A backup came back public if its service was deleted before the upgrade](a-backup-came-back-public-after-the-upgrade.md)
- [One tenant's services filled the queue to a peer](one-tenant-filled-the-queue-to-a-peer.md)
- [A restart gave a tenant more of a short disk](a-restart-gave-a-tenant-more-of-a-short-disk.md)
- [HTTP/2 connections were counted at half their size](http2-connections-were-counted-too-low.md)
- [Stalled downloads by POST filled the spool](stalled-post-downloads-filled-the-spool.md)
- [A crowded spool cut the downloads of clients that paused](a-crowded-spool-cut-paused-downloads.md)
- [A tenant could run any number of exports at once](a-tenants-exports-were-not-bounded.md)
- [One replica's short disk blocked every new image](a-replicas-short-disk-blocked-every-new-image.md)
- [A power cut that has healed can make a later failover stop new keys (open)](a-healed-power-cut-stopped-new-keys-later.md)
- [With only 2f+1 sites, one that is down refuses every new key (open)](one-site-down-of-three-refused-new-keys.md)
- [An export is imported as an empty store if the service has had several directories](an-export-of-a-nested-volume-imported-as-empty.md)
- [No instance can be restored to a time with `sites` that its service has since dropped](an-instance-could-not-go-back-to-a-time-with-sites.md)
- [The interrupted restore of a lost cluster's instances cannot be resumed as it advises](a-lost-clusters-restore-could-not-be-resumed.md)
- [A deleted service cannot be restored once one of its hosts has passed to another](a-deleted-service-was-refused-for-a-host-that-had-passed.md)
- [In mid-upgrade a restore in place is refused while its primary's node is old](a-restore-in-mid-upgrade-chose-an-old-node.md)
- [A copy stayed unfit after room had been made for an image](a-copy-stayed-unfit-after-room-was-made.md)
- [A deleted instance's copy was public, and had its service's secrets](a-deleted-instances-copy-was-public.md)
- [A deletion's advice named the wrong server](a-deletions-advice-named-the-wrong-server.md)
- [In mid-upgrade, a reboot of all voters needs even one whose disk is full (open)](a-reboot-in-mid-upgrade-needs-a-full-voter.md)
- [Pacing could slow the node's own disk](pacing-could-slow-the-nodes-disk.md)
- [Blocks that a truncation had taken made every sweep urgent](truncated-blocks-made-every-sweep-urgent.md)
- [A resumed download mixed two responses](a-resumed-download-mixed-two-responses.md)
- [`check` recommended live readers for an app that caches](check-recommended-live-readers-for-a-cache.md)
- [An app's timer hid a read that writes from `check`](a-timer-hid-a-read-that-writes.md)
- [In mid-upgrade, a reboot of all voters needed even one whose disk was full](a-reboot-in-mid-upgrade-needs-a-full-voter.md)
- [`init --compose` wrote passwords into the spec](init-wrote-passwords-into-the-spec.md)
- [Tenants set each other's cookies](tenants-set-each-others-cookies.md)
- [A failover repeated a seed that nothing awaited](a-failover-repeated-a-slow-seed.md)
- [`init` made `scratch` of too much](init-made-scratch-of-too-much.md)
- [A failed `restart --fresh` passed for undone](a-failed-fresh-restart-passed-for-undone.md)
- [Names of litter hid data](litter-hid-data.md)
- [A save missed a record that was already shown](a-save-missed-a-record-that-was-shown.md)
- [A dozing app had not saved](a-dozing-app-had-not-saved.md)
- [A dozing app was taken for one that had just been launched](a-dozer-was-taken-for-a-fresh-start.md)
- [An app that served was stopped for the scratch files of one that dozed](an-app-was-stopped-for-dozers-scratch.md)
- [`upgrade finish` called a node older that had just been upgraded](an-upgraded-node-was-called-older.md)
- [A wake waited until it was refused](a-wake-waited-until-it-was-refused.md)
- [A sick app looked well](a-sick-app-looked-well.md)
- [Load passed for sickness](load-passed-for-sickness.md)
- [A deploy waited for a start that never ended](a-deploy-waited-for-an-endless-start.md)
- [The mark of a failed release's writes was lost](the-mark-of-left-writes-was-lost.md)
- [`init --compose` took a database for a job](a-database-was-taken-for-a-job.md)
- [Random keys that recur were sent uncompressed](recurring-keys-were-sent-uncompressed.md)
- [An app that went on after a hanging write could show half of it, or stay jammed](a-hanging-write-outlived-its-watch.md)
- [The gateway refused requests with no overload](the-window-refused-with-no-overload.md)
- [A neighbour's files froze an idle app](a-neighbours-files-froze-an-idle-app.md)
- [Automatic readers trusted too much](automatic-readers-trusted-too-much.md)
- [Automatic readers guessed, and gave one user another's response](automatic-readers-guessed.md)
- [The spec that `init` wrote hid a client's own write](inits-spec-hid-a-clients-own-write.md)
- [A mutation hid in a block string](a-mutation-hid-in-a-block-string.md)
- [A lock on a directory hid nothing](a-lock-on-a-directory-hid-nothing.md)
- [The shortcut for refusals refused queued writes](the-shortcut-refused-queued-writes.md)
- [Readers served a withdrawn page for ever](readers-served-a-withdrawn-page-for-ever.md)
- [A redirect passed for one to itself](a-redirect-passed-for-one-to-itself.md)
- [A chunked write in HTTP/1.0 lost its body](a-chunked-write-in-http-1.0-lost-its-body.md)
- [A stranger chose a browser's requests](a-stranger-chose-a-browsers-requests.md)
- [A cache trusted the catalog, and crowded its neighbours](a-cache-trusted-the-catalog-and-crowded-its-neighbours.md)
- [The record of requests filled a full disk, and called moves failovers](the-record-of-requests-filled-a-full-disk.md)
- [A closed stream stood for somebody else's](a-closed-stream-stood-for-anothers.md)
- [A copy hid a logout from the others](a-copy-hid-a-logout.md)
- [Nodes shed what planners wanted where it was](nodes-shed-what-planners-wanted.md)
- [Batches slowed a failover](batches-slowed-a-failover.md)
- [A container's start could freeze its node for good](a-start-froze-its-node.md)
- [Three scenarios broke promises that the product had kept](three-scenarios-were-wrong.md)
- [A strained node's clients and work could not always leave it](a-strained-node-was-left-badly.md)
- [A live reader that nobody read was restarted](an-unread-reader-was-restarted.md)
- [A slow image could cost a crowd its partial copy](a-slow-image-cost-the-partial-copy.md)
- [A cut lacked the mtime of a truncation](a-cut-lacked-a-truncations-mtime.md)
- [A new queued write waited three seconds for its repair](a-new-queued-write-waited-for-its-repair.md)
- [Signals hid a held flusher](signals-hid-a-held-flusher.md)
- [One client that left kept an overload going](one-leaver-kept-an-overload-going.md)
- [An app that became slower in an overload was held back for good](a-slower-app-was-held-back-for-good.md)
- [A move put a service to sleep](a-move-put-a-service-to-sleep.md)
- [A short cut-off cost a working copy](a-short-cut-off-cost-a-working-copy.md) (open)
- [A deleted service's requests stayed on record](a-deleted-services-requests-stayed.md)
- [A job made a bad release last for a minute](a-job-made-a-bad-release-last-a-minute.md)
- [A wake into an overload collapsed](a-wake-into-an-overload-collapsed.md)
- [A backlog was refused just as it began to shrink](a-shrinking-backlog-was-refused.md)
- [A lane's limit was too high for a lock, and too low for a lagging app](a-lanes-limit-missed-both-ways.md)
- [Services that woke together were all stopped at once](a-storm-fell-asleep-at-once.md)
- [An overload stopped all deliveries of queued writes](an-overload-stopped-all-deliveries.md)
- [Dozing services fled from strain, and an idle fleet never came to rest](dozing-services-fled-from-strain.md)
- [Planners took a busy node's queues for distance](planners-took-queues-for-distance.md)
- [A write with no key, or a schedule, committed half of a start](a-write-or-a-job-committed-a-start.md)
- [A name hid that a start had written](a-name-hid-that-a-start-had-written.md)
- [A call left on a state that was then given up](a-call-left-on-a-state-that-was-given-up.md)
- [A sleeping instance had no rehearsal, and kept half of a migration](a-sleeping-instance-had-no-rehearsal.md)
- [A release that never became healthy changed the service that it uses](a-failed-release-changed-the-service-it-uses.md)
- [A full link was taken for a death](a-full-link-was-taken-for-a-death.md)
- [A passing shortage left its mark](a-passing-shortage-left-its-mark.md)
- [One node's stop ended another](one-nodes-stop-ended-another.md)
- [Small services filled a disk together](small-services-filled-a-disk-together.md)
- [Repairs overfilled the last voter](repairs-overfilled-the-last-voter.md)
- [A primary stayed on a full disk](a-primary-stayed-on-a-full-disk.md)
- [Failed copies kept their permits](failed-copies-kept-their-permits.md)
- [Sleepers' repairs defeated the permits](sleepers-repairs-defeated-the-permits.md)
- [Kept versions filled a disk](kept-versions-filled-a-disk.md)
- [A full log dropped what an app had saved as it stopped](a-full-log-dropped-a-save.md)
- [A deposed leader dropped a whole save in silence](a-deposed-leader-dropped-a-whole-save.md)
- [The repair of an image killed apps without their grace](an-images-repair-killed-apps-without-their-grace.md)
- [A move or a shutdown ended a start that held the only save](a-move-or-a-shutdown-ended-a-cut-start.md)
- [Files that were kept from before a start stopped a service's writes](kept-files-stopped-writes.md)
- [A drain that waited for a start flooded the events](a-waiting-drain-flooded-the-events.md)
- [A forked test held a port](a-forked-test-held-a-port.md)
- [A busy mount kept its neighbours' idle files awake](a-busy-mount-kept-its-neighbours-files-awake.md)
- [Instances inherited a command's consent](instances-inherited-consent.md)
- [A tenant's links mounted a directory of the node](a-link-mounted-a-directory-of-the-node.md)
- [A sidecar's scratch filled the node's disk](a-sidecars-scratch-filled-the-disk.md)
- [With any scratch, /run was on the node's disk](run-was-on-the-disk.md)
- [An edited backup ended one node after another](an-edited-backup-ended-nodes.md)
- [A rollback gave one sidecar's secret to every container](a-rollback-gave-a-secret-to-all.md)
- [A reference to a secret became the password, as text](a-reference-became-the-password.md)
- [`init --compose` cut a password out of the data's path](init-cut-a-password-out-of-a-path.md)
- [`init --compose` tied variables that had one value](init-tied-equal-passwords.md)
- [A service was called redundant while its queued writes were on one disk](redundant-forgot-queued-writes.md)
- [Nothing showed a dead member of the catalog](nothing-showed-a-dead-catalog-member.md)
- [A machine that `cluster create` added lacked `--outbound-deny`](an-added-machine-lacked-outbound-deny.md)
- [A reinstalled machine became a site of its own](a-reinstalled-machine-changed-its-site.md)
- [One flipped bit in a member's record stopped an instance everywhere](a-flipped-bit-in-a-record-stopped-an-instance.md)
- [A test drew an address that a lossy cluster had taken](a-test-drew-an-address-of-a-lossy-cluster.md)
- [Hard links kept a node reading for as long as a tenant liked](hard-links-kept-a-node-reading.md)
- [A gateway outside `sites` kept parts of clients' paths](the-record-kept-paths-outside-sites.md)
- [A second deploy stored a service's seed outside its `sites`](a-second-deploy-stored-a-seed-outside-sites.md)
- [Snapshots of stopped machines passed for a restart that lost nothing](snapshots-of-stopped-machines-passed-for-lossless.md)
- [A connection to another service left before its caller's state had committed](a-connection-to-another-service-left-before-its-commit.md)
- [A TLS port answered with an HTTP error while the catalog was sealed](a-tls-port-answered-with-an-http-error.md)
- [A new state directory differed from what the app had seen](a-new-state-directory-differed.md)
- [Names decided which files a deploy gave up](names-gave-files-up.md)
- [An image's damage was spread](an-images-damage-was-spread.md)
- [One bit in the catalog stopped a service](one-bit-in-the-catalog-stopped-a-service.md)
- [An ended deploy held its name](an-ended-deploy-held-its-name.md)
- [A rollback revived a cache](a-rollback-revived-a-cache.md)
- [A changed secret did not reach the app](a-changed-secret-did-not-reach-the-app.md)
- [A changed variable tore a store in a layer](a-changed-variable-tore-a-store.md)
- [One container's finds excused another](one-containers-finds-excused-another.md)
- [`check` called a file of data disposable](check-called-data-disposable.md)
- [An upload that was damaged in the spool was acknowledged](a-damaged-upload-was-acknowledged.md)
- [A restored memory went unnoticed if its peers had restarted (partly open)](a-restored-memory-went-unnoticed.md)
- [A release without a layer lost its files in silence](a-release-without-a-layer-lost-files-in-silence.md)
- [A true `node vouch` failed if a voter was lost as another returned (open)](a-true-word-failed-after-a-voters-return.md)
- [An export left out layers](an-export-left-out-layers.md)
- [A restore's `state` covered the data](a-restored-spec-covered-the-data.md)
- [A restore ran old code on a later release's migration](a-restore-ran-old-code-on-a-migration.md)
- [A renamed service's store began empty](a-renamed-store-began-empty.md)
- [A backup dropped the marks of a failed release's files](a-backup-dropped-the-marks-of-leftovers.md)
- [A `start` skipped an instance's rehearsal](a-start-skipped-an-instances-rehearsal.md)
- [Keys that a restore still owed began empty](owed-keys-began-empty.md)
- [`restart --fresh` changed nothing after a restore](a-fresh-start-changed-nothing-after-a-restore.md)
- [An expected failure had two symptoms, and knew one](an-expected-failure-had-two-symptoms.md)
