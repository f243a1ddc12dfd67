# The journal

Why each mechanism is as it is: the problem, what was tried, the numbers with their commands, and the wrong guesses. A page
describes the code of its day. [docs/](../docs) and [the architecture](../ARCHITECTURE.md) describe the present.
The reviewers and testers that these pages mention were language models that had not written the code in question.

| State | |
|---|---|
| [Capture](capture.md) | How do you take a cut that `kill -9` could have left, `mmap` included? |
| [One account of the disk](disk-account.md) | Who gives way as a disk fills, and who then looks for room? |
| [Idle and nameless files](idle-files.md) | How can a cut cost only what has changed, with ten thousand files open? |
| [Ordinary file work](file-work.md) | What do listing, reading and making files cost, what is their floor, and what do public suites find? |
| [Round trips to the mount](round-trips.md) | Why are apps that open many files slow, and where should the server wait for them? |
| [The volume](volume.md) | How are versions kept, so that sealing one copies nothing? |
| [Deltas](deltas.md) | How does 50 KB of changed pages become 1 KB, knowing no file format? |
| [Better anchors](quarter-anchors.md) | Why was a search by pages not adopted, and what was taken from it? |
| [A node's CPU](a-nodes-cpu.md) | Where does all of a primary's and a follower's CPU go, and why does no change halve it? |
| [Wake-ups](wake-ups.md) | What does a small cut cost each member, and a large write? |
| [Cheaper deltas](cheaper-deltas.md) | Why do encoding, following and checkpoints cost what they do? |
| [The write path](write-path.md) | Where do a write's milliseconds go, and how many can a primary take? |
| [The write log](write-log.md) | Can a cut take the bytes of write calls from the kernel, and not stop the app? |
| [Prompt responses](prompt-responses.md) | How soon may a response leave, if live readers must not fall behind it? And what limits the rate of writes? |
| [Short gates](short-gates.md) | What do the app and its readers wait for, and what would a cut that took no time gain? |
| [Pacing](pacing.md) | How is an app that makes a large file kept from holding up all reads? |
| [Streams](streams.md) | How does a WebSocket keep the promises, and what tells a long poll from an overload? |
| [Joining two connections](joining-connections.md) | When is the end of a connection clean, and how long may last words take? |
| [One limit for a write](one-limit-for-a-write.md) | When is a write over, whatever its client and its response do? |
| [TCP ports and private services](ports.md) | How do other protocols reach a primary, and what may one service tell another before it commits? |
| [A record of transactions under faults](transactions-under-faults.md) | Does either hold lose a commit or show what is later undone, and would the record tell? |
| [Stilling an app](stilling.md) | How does a cut stop an app that never pauses, without interrupting its calls? |
| [Holding syncs](hold-sync.md) | How does a database pay one round trip for a transaction, and not one for each statement? |
| [Starts that do not commit](uncut-starts.md) | How does what an app saved as it stopped outlive a start that consumes it and is cut short? |
| [Calls to the outside](outbound-calls.md) | How is a call kept from resting on state that a failover undoes, and what of an app that needs the network to start? |
| [gRPC](grpc.md) | How does a call reach a server that speaks only HTTP/2? |
| [The cost of a request](cost.md) | Where does the CPU of the primary's machine go, and what saves any? |
| [A shortcut past net/http's server](shortcut.md) | How much of a request's CPU is the HTTP server's? |
| [The CPU of a small request](request-path.md) | What do smaller cuts gain after that shortcut, and what remains? |
| [One thread carries a request](one-goroutine.md) | How does a request avoid waking threads, and how near does that come to HAProxy? |
| [A connection to the app for one client](one-clients-connection.md) | Without `keep_alive`, whose requests may share a connection? Nobody's: it was built, and taken out. |
| [Bodies that flow](bodies.md) | How does a body of any size cross an ocean, with the same promises? |
| [The tail of writes](tail.md) | Why does a write wait 30 to 50 ms at p99, and what shortens that? |
| [A large state](large.md) | What do a failover and a move cost at 64 GB? |
| [Full copies](copies.md) | How do gigabytes cross an ocean while they change? |
| [The cost of following](cost-of-following.md) | Where does a replica's processor time go, and why is replay no faster? |
| [Partial copies](partial-copies.md) | Should a copy answer reads before it is whole? |
| [A copy that is a cache](caches.md) | How does an edge serve a state that its disk cannot hold? |
| [Bounds](bounds.md) | What happens when an app writes faster than a link or a disk can take? |
| [Floods at the quota](quota-floods.md) | How does a write that cannot be refused in time spare the writes beside it? |
| [Deletions](deletions.md) | Which small mechanisms for speed really pay? |

| Consensus | |
|---|---|
| [Leases and elections](leases.md) | How did reads once skip the quorum, and how can failovers be quick? |
| [The log](log.md) | How do thousands of groups share one disk's syncs? |
| [Witnesses](witnesses.md) | How much log must a member with no state keep? |
| [Rejoining](rejoin.md) | What may a member believe after a crash? |
| [Clean stops](clean-stops.md) | Why is the record of a clean stop kept in memory until the machine shuts down? |
| [Trusted clocks](trusted-clocks.md) | When may a node time a read by its own clock? |
| [Restored memory](restored-memory.md) | What can be done about a machine that goes back with its memory, unannounced? |
| [Going on after a crash](crashes.md) | How does a majority with sound disks go on, with no trust in an old disk? |
| [Former members](former-members.md) | How do members that have all restarted know that they are still the group? |
| [Erasing](erasing.md) | What may a node erase when it learns of a deletion late? |
| [Liveness](liveness.md) | How do nodes connect, and notice a death? |
| [Packet loss](packet-loss.md) | Which congestion control is right both with loss and without, and what keeps a lost packet from delaying others? |
| [Shared disks](shared-disks.md) | What keeps many services, or many repairs, from filling one disk together? |
| [Full links](full-links.md) | How does a node tell a link that an app has filled from a dead peer? |
| [Noisy hosts](noisy-hosts.md) | What should leave a starved machine, and when: its vote, its primary or its copy? |
| [Stolen time and load](stolen-time.md) | What does an idle machine show of how its host will treat it at the peak? |
| [When a primary flees](fleeing.md) | What do a starved host, a move and a lent vote really cost, and when does leaving pay? |
| [After a failover](after-a-failover.md) | When is an absent copy replaced, and when does a strained heir hand back? |
| [The bad seconds of a day](bad-seconds.md) | What spends a continent's one slow request in a hundred, and what spares it? |
| [Nodes that limp](limping.md) | When should a primary leave a machine that is alive, but stalled or lossy? |
| [Disks that hang](hung-disks.md) | How is a node found out that answers heartbeats, and can do nothing else? |

| Requests | |
|---|---|
| [The gateway](gateway.md) | How is a new primary found without a storm? |
| [Overload](overload.md) | How many requests enter the app, and which are refused? |
| [One window at the gateway](window.md) | Where does a backlog wait, who goes first, and when does a hanging write restart the app? |
| [Hiding work](hiding-work.md) | For how long are readers kept from work that may never end? |
| [The four parts of a primary](primary-parts.md) | Which part admits, commits, shows and drains, and under which lock? |
| [At most once](at-most-once.md) | How do request IDs commit with their effects? |
| [Queued writes](queued-writes.md) | How can a site that is cut off take a write, with no consensus and no wall clock? |
| [Stamps](stamps.md) | What dates a queued write, if no node's clock may? |
| [The archive](archive.md) | How is any moment restored, without running a write twice? |
| [A restore's successor](a-restores-successor.md) | How can a restore in place fail at any step, and leave a service that runs? |
| [Stores that differ](stores.md) | What if a store lists out of order, keeps versions, or is slow to finish an upload? |
| [Stand-ins](stand-ins.md) | Who archives the start or the end of a history, if its leader cannot? |
| [The median clock](median-clock.md) | How does one wrong clock neither repeat a job nor misdate a write? |
| [Data of version 1](data-of-version-1.md) | What can be mended of what the first releases did not record? |
| [Proving a restore](proving-a-restore.md) | How does a restore know that it has every write of its time? |
| [Readers](readers.md) | How can an unmodified app answer from a copy? |
| [Tampering](tampering.md) | How is a reader kept from answering with data that it changed itself? |
| [Readers for real apps](readers-for-real-apps.md) | What of an app that calls out, or opens SQLite for each request? |
| [Readers that nobody vouches for](automatic-readers.md) | Can the reads of an unknown app be served nearby, and rightly? |
| [Pages from afar](pages-from-afar.md) | What makes an unknown app's pages fast with no reader, and no word from its tenant? |
| [A good spec](a-good-spec.md) | What can `init` and `check` find out, and how fast are pages then? |
| [Read index](read-index.md) | How can a copy answer a linearizable read, and when is that worth it? |
| [One balancer for reads](balancer.md) | Which copy is sent a read when some are slow, and when is a second? |
| [Machines that are short of CPU](starved-machines.md) | How do reads make way for writes, before any write is refused? |
| [A lease on two clocks](two-clock-lease.md) | How can the primary's own site read without a trip, though a machine's clock may stop? |
| [Gateways confirm the primary](gateways-confirm.md) | How does a linearizable read take one trip, with no clock? |
| [Browsers' sessions](browser-sessions.md) | When can a browser's cookies stand for all that it has seen? |
| [Cached responses](cached-responses.md) | What may a gateway serve with no copy at all? |
| [The read path](read-path.md) | Where does a read's time go, and how was it cut? |
| [Reads by POST](reads-by-body.md) | How can a gateway know that a GraphQL or JSON-RPC call only reads? |

| Moving | |
|---|---|
| [Placement](placement.md) | When is a move or a copy worth its price? |
| [A member's life](lifecycle.md) | Who decides when a member joins, leads, sleeps and stops, and how is that tested? |
| [A vote that passes within a site](passing-votes.md) | How does a group outlive a site that has two of its voters? |
| [The handover](handover.md) | How short can the pause be? |
| [Starting slow apps early](early-start.md) | How can an app start before it has its state? |
| [A new primary](new-primary.md) | What must a handover wait for, and what does a restart cost? |
| [Warm readers](warm-readers.md) | How can a reader restart without losing its cache? |
| [A warm standby](standby.md) | How does a new primary start with a warm cache? |
| [Repair](repair.md) | How does a group get back to full strength? |
| [Spreading backups](spreading-backups.md) | Why did one node inherit all of a lost site's services? |

| Running it | |
|---|---|
| [The catalog](catalog.md) | How do nodes agree on what exists, and manage without? |
| [A sealed catalog](sealed-catalog.md) | What may a catalog answer after it has lost its data? |
| [Joining, renewing and revoking](enrolment.md) | Who may say that a machine belongs? |
| [`sites` at the gateway](sites-at-the-gateway.md) | What may a gateway abroad see of a confined service? |
| [HTTPS and DNS](https-and-dns.md) | How does every site get a certificate, and every client a site? |
| [Three machines in one command](cluster-create.md) | How can a setup be run again after any failure? |
| [Following the guide](operating.md) | What happened on four machines with systemd? |
| [Quick deploys, and bursts of them](quick-deploys.md) | Which of a first deploy's round trips does it need, and what keeps a thousand from starving the nodes? |
| [Storms](storms.md) | How do 500 wakes, or a restart of all nodes, leave the services in use alone? |
| [Dozing](dozing.md) | How does an idle app answer at once, however slowly it starts? |
| [Seventy nodes on one kernel](many-nodes.md) | How do the kernel's programs tell a killing, with no place on a tracepoint? |
| [Balancing a fleet](balancing.md) | Who should choose what leaves a crowded machine? |
| [Seventy sites with delays](seventy-sites.md) | What kept 70 nodes from running on one machine, and what do they cost? |
| [A fleet](fleet.md) | What must an idle service, and an idle peer, stop doing? |
| [Containers and images](containers.md) | How does an image become a process? |
| [Secrets that no spec refers to any more](withheld-secrets.md) | Who gets a secret after a rollback? |
| [Paths that a tenant chooses](paths-from-tenants.md) | How does a node open them as root, and stay inside their root? |
| [Stock kernels](stock-kernels.md) | What differs on the kernels that users have, and how does a node find out? |
| [Running a command](exec.md) | How does a shell in the primary show only what is saved? |
| [Scheduled jobs](schedule.md) | How does a job run at most once for each time, in a service that sleeps? |
| [Extended attributes and times](file-metadata.md) | How can a mount have attributes without a round trip for each write? |
| [A volume as an overlay's upper directory](overlay-upper.md) | What does the kernel need of it, and what do temporary files do to cuts? |
| [`stop`, `start` and `restart`](stop-and-start.md) | Where is it recorded that a service is stopped? |
| [Logs](logs.md) | How does what an app printed outlive its primary? |
| [Stopping an app](stopping.md) | Whom does a planned stop wait for, and what tells a job from an idle server? |
| [Sidecars and several directories](sidecars.md) | How do an app and its database share one cut? |
| [One cluster version](versions.md) | How do formats grow, with a way back until an operator says otherwise? |
| [Power and code](power-and-code.md) | How do `stop`, `start` and `restart` reach instances that run different releases? |
| [Releases, secrets and backups](releases.md) | How does new code take over, with the data safe if it fails? |
| [Tenants](tenants.md) | What keeps one from reading, or slowing, another? |
| [Abuse](abuse.md) | What bounds the time and memory that an input causes? |
| [Real apps](real-apps.md) | What did other people's apps trip over? |
| [Compose files](compose.md) | What does a spec need, for a Compose file to run as it is? |
| [Jobs that run once](deploy-jobs.md) | How does a Compose file's seed run at a deploy, and never at a failover? |
| [Where `check` kills an app](kill-points.md) | How can a trial meet every state that a kill could leave? |
| [Each new feature, timed](feature-timings.md) | Does each work from the command line, and how long does it take? |
| [Replicating the whole container](layers.md) | How do files outside `state` survive, and what do readers, standbys and new images do about them? |
| [What a deploy keeps](what-a-deploy-keeps.md) | Which files of a layer move, stay behind or come back, and when is a deploy refused? |
| [The ways back](ways-back.md) | What must a backup, a fork or a restore know of a state, besides its files? |
| [Sums of an image](sums-of-an-image.md) | How is a copy from an image checked, with no new format? |
| [Checksums in the catalog](checksums-in-the-catalog.md) | How is a damaged member of etcd kept from misleading a node? |
| [A wrong `state`](wrong-state.md) | How is a mistake in a spec noticed before it costs the data? |
| [Trying an app](trial.md) | What can `driftwell check` find out? |
| [Many instances](many-instances.md) | What breaks when a node has thousands of members, and how does a small one follow its user? |
| [Proving a key unused](unused-keys.md) | When may a directory that has gone back let a key begin empty? |
| [Shares in the catalog](shares.md) | How do limits that span several records hold against deploys that race? |
| [An instance for each key](instances.md) | How does each key get its own group, with no record in the catalog? |
| [A record of what clients met](request-record.md) | What may a gateway keep of a slow request, and at what cost? |
| [The dashboard, `init` and the schema](dashboard.md) | How does a browser get in, and a fleet fit on a page? |

| Evidence | |
|---|---|
| [The checker](checker.md) | How is a record of requests judged? |
| [The development cluster](devcluster.md) | How do continents and power cuts fit on one machine? |
| [Simulation](simulation.md) | What do seeded runs of a whole service cover? |
| [The soak](soak.md) | What did thousands of faults on real processes find? |
| [Quick tests](quick-tests.md) | How does the whole suite fit in 20 minutes? |
| [An independent check](independent-check.md) | Do the promises hold for another app, other clients and another checker? |
| [Independent tests before 0.6.0](check-of-0.6.0.md) | What did damaged disks, odd clients and interrupted commands find, and what did the fixes break? |
| [The baseline](baseline.md) | How did the first whole day go? |
| [The main job](main-job.md) | What holds back a whole day at full size? |
| [What the fixes cost](fixes-cost.md) | The speed of the program after the fixes since 5eba9b2. |
| [Checks that had been eased](restored-checks.md) | Which strict checks are back, and which does the product fail? |
| [Stated limits](stated-limits.md) | Which known issues does a bare server show too, and which only seemed so? |
| [From expected failures to assumptions](assumptions.md) | What do the tests show of the faults that no fix could cover? |
| [Where the time goes](where-the-time-goes.md) | At full size, what do requests wait for, and what are the machines doing? |
| [Checks that could not fail](checks-that-could-not-fail.md) | Which scenarios were weaker than their promises, and which have been seen to fail since? |
| [Limits that weakened a promise](weakened-promises.md) | What the documents once subtracted from the promises, and what became of each limit. |
| [One judge of demand](demand.md) | Why did an overload never end on a busy core, and what does a refusal cost? |
| [Speed beside 0.4.0](speed-beside-0.4.0.md) | On a quiet machine, what got faster since that release, and what got slower? |
| [Timing 0.5.0](timing-0.5.0.md) | How do short days, the peak at 8 GiB and 20,000 requests a second compare with earlier releases? |
| [Measuring 0.3.0](measuring-0.3.0.md) | Which targets does the release miss, and why? |
| [The figures of 0.3.0](figures-by-run.md) | What did each run measure? |
| [Earlier figures](earlier-figures.md) | The main job at earlier commits, and those commits against each other. |
| [Bugs](bugs/README.md), and [those until 5eba9b2](bugs.md) | Each real one, with the test that now holds it. |

[open.md](open.md) lists the known defects and missed targets.
