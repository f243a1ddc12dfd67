export PATH := $(CURDIR)/.cache/go/bin:$(PATH):/usr/local/go/bin:/usr/sbin:/sbin
export CGO_ENABLED := 1
SHELL := bash

TAGS := -tags seccomp
# The commit of the last release.
RELEASED := 168e7f81
LINT := .cache/bin/golangci-lint
NFPM := .cache/bin/nfpm
GO_TEST := go test $(TAGS) -count 1
# No tests, and each benchmark once: they are whole scenarios.
BENCH := $(GO_TEST) ./bench -run '^$$' -benchtime 1x

### Building
.PHONY: build release example demo schema clean help

## build: the one binary, bin/driftwell
build: setup
	go build $(TAGS) -o bin/driftwell ./cmd/driftwell

## macos: bin/driftwell-darwin-ARCH, which has the commands that are only clients
macos: setup
	for arch in arm64 amd64; do \
		CGO_ENABLED=0 GOOS=darwin GOARCH=$$arch go build -trimpath -o bin/driftwell-darwin-$$arch ./cmd/driftwell || exit; \
	done

## release: the binary and a Debian package of the version in packaging/VERSION, with their checksums, in build/release
release: export VERSION := $(file < packaging/VERSION)
release: export ARCH = $(shell dpkg --print-architecture)
release: setup $(NFPM)
	rm -rf build/release
	go build $(TAGS) -trimpath -o build/release/driftwell-$(VERSION)-linux-$(ARCH) ./cmd/driftwell
	$(NFPM) package --config packaging/nfpm.yaml --packager deb --target build/release
	cd build/release && sha256sum driftwell* > SHA256SUMS

## example: Quaystall's image, build/quaystall.tar
example: setup
	go run ./test/cmd/mkimage quaystall

## demo: Quaystall follows the sun over three continents, with the dashboard, until Ctrl-C
demo: can-run build example
	go build -o build/driftload ./test/cmd/driftload
	scripts/demo

## schema: rewrite the JSON Schema after a change to the spec's keys or to docs/reference/spec.md
schema: setup
	$(GO_TEST) ./internal/spec -run SchemaIsInStep -write-schema

## clean: remove what was built
clean:
	rm -rf bin build

## help: this list
help:
	@sed -n 's/^### \(.*\)/\n\1/p; s/^## /  /p' Makefile

### Tests
.PHONY: quick quick-unit quick-e2e test test-costs lint unit threads e2e upgrade compare promises-short

## quick: lint, the unit tests but for the slowest packages, and one cluster under faults (3 minutes on 32 cores)
quick: can-test $(LINT)
	@$(MAKE) --no-print-directory --keep-going --output-sync=target --jobs $$((($$(nproc) + 7) / 8)) quick-unit quick-e2e lint

quick-unit:
	go test $(TAGS) $$(go list ./... | grep -Ev '/test/(e2e|soak|inprocess|sim)$$|/state/capture$$')

quick-e2e:
	go test $(TAGS) ./test/e2e -run BookingsSurvive

## test: all that CI runs, side by side: lint and the stages below (ONLY is a pattern that chooses among the jobs)
SUITE = go run ./test/cmd/suite -only '$(ONLY)'
test: can-test $(LINT)
	@$(SUITE)

## test-costs: the same, and record what each job takes, which decides their order. Run it on a quiet machine.
test-costs: can-test $(LINT)
	@$(SUITE) -record

## lint: formatting and static checks, and at most 120 columns in the lines that are new since the last release
lint: setup $(LINT)
	$(LINT) run --allow-parallel-runners
	$(LINT) run --allow-parallel-runners --enable-only lll --new-from-rev $(RELEASED)
	CGO_ENABLED=0 GOOS=darwin GOARCH=arm64 $(SHELL) -c '$(LINT) run --allow-parallel-runners --tests=false --enable-only govet \
		$$(go list -deps -f "{{if and .Module .Module.Main}}{{.Dir}}{{end}}" ./cmd/driftwell)'

## unit: every package but the cluster tests, under the race detector
## threads: the hosts in one process again, on many threads and with prompt cuts
## e2e: clusters of real processes, with every kind of fault
## upgrade: node by node from the last release, under load and faults, and by a full stop from older ones (needs the git history)
## compare: short storms in which every cut checks the write log against the kernel's cache
## promises-short: twelve scenarios of the black-box check, for losses and wrong answers
unit threads e2e upgrade compare promises-short: can-test
	@$(SUITE) $@

### Longer trials
.PHONY: promises test-examples old-programs moves soak soak-archive soak-instances soak-deploys soak-placement soak-former soak-disks soak-streams soak-queue soak-continent large-bodies fuzz placesim placesim-days

# The releases before the last, whose data must still open.
OLDER := 5eba9b2 ee1446f eb61d048 60fc4d91 d08790f1

## promises: the black-box check of test/promises/promises.md, with JOBS clusters side by side (some hours in series; SCENARIOS chooses some)
JOBS ?= $(shell echo $$((($$(nproc) + 2) / 3)))
promises: can-run build $(CURDIR)/build/driftwell-$(RELEASED)
	test/promises/run -jobs $(JOBS) -old build/driftwell-$(RELEASED) bin/driftwell $(SCENARIOS)

## promises-scale: that check at 6,000 requests/s, 8 GiB and 70 sites, on a large machine (SCALE='-rate 300 -state-mib 64 -sites 6' is a small trial)
.PHONY: promises-scale test-starved slow-bugs
promises-scale: can-run build
	test/promises/run -v $(SCALE) bin/driftwell 'scale-*'

## test-starved: the jobs of `make test`, with no cores kept free for them. Some can fail by the known issues of starved hosts.
test-starved: can-test $(LINT)
	@$(SUITE) -cores $$((4 * $$(nproc)))

## slow-bugs: the expected failures that wait out a deadline on a cluster (a few minutes each)
slow-bugs: can-run
	DRIFTWELL_SLOW_BUGS=1 $(GO_TEST) -v -timeout 30m ./test/e2e \
		-run 'StaysDeletedByItself|OutlivesAnOldRecordByItself|ThoughTheLedgerAgesWhile|DrawsThePrimaryWithoutAPin'

## test-examples: other people's apps and databases through a power loss and a move (about 20 minutes, and 8 more to build their images; TENANT=1 runs them as a tenant)
test-examples: example-images
	go test $(TAGS),examples -count 1 -timeout 1h -parallel $$((($$(nproc) + 7) / 8)) ./test/examples $(if $(TENANT),-tenant)

# old-programs prints their paths, the last release's first.
OLD_PROGRAMS := $(addprefix $(CURDIR)/build/driftwell-,$(RELEASED) $(OLDER))
old-programs: $(OLD_PROGRAMS)
	@echo $^

# Their sources stay outside this tree, whose packages other targets list meanwhile. With -trimpath, Go's cache serves
# any later build of the same commit.
$(OLD_PROGRAMS): $(CURDIR)/build/driftwell-%: | can-run
	src=$$(mktemp -d) && trap 'rm -rf $$src' EXIT && git archive -o $$src/tar $* && tar -x -f $$src/tar -C $$src && \
		go build -C $$src $(TAGS) -trimpath -buildvcs=false -o $@ ./cmd/driftwell

## stock-kernels: the tests of capture and containers, and the operator's guide, in emulated guests with Debian's Linux 6.1 and 6.12
.PHONY: stock-kernels
stock-kernels:
	@scripts/setup --guests
	$(MAKE) release
	test/kernels/run

## cluster-create: `driftwell cluster create` against sshd and systemd in emulated guests (30 minutes on 4 cores; PARTS chooses some)
.PHONY: cluster-create
cluster-create: $(CURDIR)/build/driftwell-$(RELEASED) $(CURDIR)/build/driftwell-d08790f1
	@scripts/setup --guests
	RELEASED=$< TOO_OLD=$(word 2,$^) test/kernels/create $(PARTS)

## moves: every fault in every phase of a move, and 100 handovers in a row (about 10 minutes on 8 cores)
moves: can-run
	$(GO_TEST) -v -timeout 1h -parallel $$((($$(nproc) + 1) / 2)) ./test/e2e -run 'AMoveSurvives|HandoversInARow' -all-moves

## soak: 1,000 faults on real processes, CLUSTERS at a time on two cores each, and 100,000 simulated seeds
CLUSTERS ?= 4
STORMS = DRIFTWELL_KEEP=$(CURDIR)/build/failures $(GO_TEST) -v -timeout 0 -parallel $(CLUSTERS) ./test/soak
soak: can-run build
	go build $(TAGS) -race -o build/driftwell-race ./cmd/driftwell
	GORACE=atexit_sleep_ms=0 DRIFTWELL_BINARY=$(CURDIR)/bin/driftwell DRIFTWELL_KEEP=$(CURDIR)/build/failures \
		$(GO_TEST) -v -timeout 0 -parallel $(CLUSTERS) ./test/soak \
		-run TestSoak -rounds 40 -faults 25 -race-binary $(CURDIR)/build/driftwell-race
	$(STORMS) -run TestStormsWithImpatientClients -rounds 16 -faults 15
	$(GO_TEST) -v -timeout 0 ./test/sim -run 'TestServiceKeepsItsPromises$$|TestFormerMembers' -seeds 100000
	$(GO_TEST) -v -timeout 0 ./test/sim -run 'TestNoOldOrCopiedDisk' -seeds 20000
	$(GO_TEST) -v -timeout 0 ./test/sim -run 'TestASecondGroupNeeds|TestTwoGroups|LostForGood|WhileReadsFail|WhileVotesPass' -seeds 10000
	$(GO_TEST) -race -timeout 0 ./test/inprocess

## soak-deploys: the same storms with deploys, good and ruinous, among them (about 5 minutes on 8 cores)
soak-deploys: can-run
	$(STORMS) -run TestStormsWithDeploys -rounds 16 -faults 15

## soak-archive: SQLite and PostgreSQL are each restored to 200 random moments of a run with failovers, moves and deploys
soak-archive: can-run
	@scripts/setup --examples
	$(STORMS) -run TestRandomMomentsAreRestored -postgres -moments 200 -faults 18
	$(STORMS) -run TestRandomMomentsAreRestored -slow-writes -moments 50 -faults 6
	@# With these seeds, a moment just before a crash once lacked an acknowledged write.
	for seed in 18255996962625087070 15499563857579821728; do \
		SEED=$$seed $(STORMS) -run TestRandomMomentsAreRestored/PostgreSQL -postgres -moments 50 -faults 18 || exit; \
	done

## soak-disks: storms in which disks also hang or are very slow
soak-disks: can-run
	$(STORMS) -run TestStormsWithStalledDisks -rounds 16 -faults 15

## soak-limps: storms in which links also lose packets, and hosts are noisy
.PHONY: soak-limps
soak-limps: can-run
	$(STORMS) -run TestStormsWithLimpingNodes -rounds 16 -faults 15

## soak-lasting: up to f nodes are lost, or their disks become full, slow or unreadable, and nothing is ever mended
soak-lasting: can-run
	$(GO_TEST) -v -timeout 0 ./test/inprocess -run TestAServiceOutlivesFaultsThatAreNeverMended -seeds 280
	$(STORMS) -run TestFaultsThatAreNeverMended -lasting -rounds 15

## soak-instances: gateways race for keys while nodes fail and the directory goes back (about 5 minutes on 8 cores)
soak-instances: can-run
	$(GO_TEST) -timeout 0 ./test/inprocess -run 'TestOneHistoryOfEachKey|TestEveryGatewayRaces' -seeds 300 -racers 70

## soak-operations: each disk operation of a founding, a move, a restart, a purge and a recovery fails in turn, in four ways
soak-operations: can-run
	$(GO_TEST) -v -timeout 0 ./test/inprocess -run TestEveryOperationInTurn -sweep .

## soak-placement: moves, drains, deploys and the planner, while nodes are lost, flap, fill up or change sites
soak-placement: can-run
	$(GO_TEST) -timeout 0 ./test/inprocess -run TestAGroupComesToRest -placement-seeds 200

## soak-former: the same storms, and between them the service leaves its nodes, which return on old or empty disks
soak-former: can-run
	$(STORMS) -run TestStormsWithFormerMembers -rounds 16 -faults 12

## soak-streams: the same storms, with clients that hold WebSockets and server-sent events open
soak-streams: can-run
	$(STORMS) -run TestStormsWithStreams -rounds 16 -faults 15

## soak-queue: the same storms, with queued writes
soak-queue: can-run
	$(STORMS) -run TestStormsWithQueuedWrites -rounds 16 -faults 15

## soak-continent: two sites take queued writes while they are cut off for CUT_OFF, and one of their nodes is destroyed
CUT_OFF ?= 10m
soak-continent: can-run
	$(STORMS) -run TestAContinentIsCutOff -cut-off $(CUT_OFF)

## large-bodies: 1 GiB up and 1 GiB down, with every node's memory watched
large-bodies: can-run
	$(GO_TEST) -v -timeout 30m ./test/e2e -run TestBoundsHoldThroughALargeBodyEachWay -full-size

## fuzz: every fuzz test, for FUZZTIME each: a number of inputs, or a duration
FUZZTIME ?= 10000x
fuzz: can-run
	scripts/fuzz $(FUZZTIME)

## placesim: the planner on 70 simulated sites with 5,000 services
placesim: setup
	go run ./test/cmd/placesim $(SIMFLAGS)

## placesim-days: the planner on 200 generated days, against the best plan with hindsight
placesim-days: setup
	go run ./test/cmd/placesim -days 200 -seed 10001 $(SIMFLAGS)

### Benchmarks, which take BENCHFLAGS
.PHONY: bench bench-short bench-crowds bench-capacity bench-cost bench-hop bench-files bench-overload bench-rate bench-reads bench-bytes bench-move bench-releases
.PHONY: bench-archive bench-against bench-large bench-failover bench-slow-start bench-near-reads bench-neighbour bench-examples bench-databases bench-pages bench-fleet bench-fleet-simulated bench-streams bench-queue

## bench: the main job: a 30-minute day, bare and at both levels (100 minutes, 60 GB of disk; RUNS=3 for medians)
RUNS ?= 1
MAIN_JOB = $(BENCH) -timeout 3h $(JOBFLAGS) $(BENCHFLAGS)
bench: can-run
	rm -rf build/bench
	for run in $$(seq $(RUNS)); do $(MAIN_JOB) -bench 'MainJob/bare|MainJob/linearizable|MainJob/session' || failed=1; done; \
		$(MAIN_JOB) -bench MainJob/score && test -z "$$failed"

## bench-short: the main job at full load in a 3-minute day, with 256 MiB and its copies made beforehand (12 minutes)
bench-short: JOBFLAGS = -length 3m -state-mib 256 -settled
bench-short: bench

## bench-crowds: a flash crowd, and demand that swings every 2 minutes (45 minutes, 60 GB of disk)
bench-crowds: can-run
	$(MAIN_JOB) -bench 'FlashCrowd|Swing'

## bench-capacity: the highest write rate, and waits and costs at 6,000 requests/s, each against the bare app (5 minutes)
bench-capacity: can-run
	$(BENCH) -timeout 1h -bench 'Capacity$$|Peak$$' -state-mib 1024 $(BENCHFLAGS)

## bench-cost: the CPU that a read and a write take at each hop, at the main job's peak (3 minutes; DRIFTWELL_BINARY measures another build)
bench-cost: can-run
	$(BENCH) -timeout 1h -bench 'Cost$$' -state-mib 1024 $(BENCHFLAGS)

## bench-archive: what the archive costs, loses and takes to restore, beside Litestream (30 minutes; needs weed, from SeaweedFS, and litestream)
bench-archive: can-run
	$(BENCH) -timeout 2h -bench 'Archive$$' $(BENCHFLAGS)

## bench-hop: the CPU of one small read at each node, for the programs in BUILDS side by side (1 minute; absolute paths, with commas)
bench-hop: can-run
	$(BENCH) -bench 'Hop$$' -builds '$(BUILDS)' $(BENCHFLAGS)

## bench-together: the CPU of the peak's mix for the programs in BUILDS, which share the machine's noise (1 minute)
.PHONY: bench-together
bench-together: can-run
	$(BENCH) -bench 'Together$$' -state-mib 512 -peak-reads 600 -peak-writes 300 -builds '$(BUILDS)' $(BENCHFLAGS)

## bench-commit: what a write costs each of three nodes, and how fast large ones commit, for the programs in BUILDS (2 minutes)
.PHONY: bench-commit
bench-commit: can-run
	$(BENCH) -bench 'Commit$$|LargeWrite$$' -state-mib 256 -third-copy=false -builds '$(BUILDS)' $(BENCHFLAGS)

## bench-against: the same CPU and the waits, in turn with the program AGAINST, on an 8-core primary (20 minutes, 32 cores, 85 GB of disk)
bench-against: can-run
	$(BENCH) -timeout 1h -bench 'Against$$' -home-cores 8 -length 10s -against $(abspath $(AGAINST)) $(BENCHFLAGS)

## bench-large: a state of 64 GB through a power loss and a move, at 6,000 requests/s (20 minutes, 150 GB of disk; see -second-disk)
bench-large: can-run
	$(BENCH) -timeout 1h -bench 'Large$$' $(BENCHFLAGS)

## bench-files: an app that opens SQLite for each transaction, and one that reads 20,000 small files, against a plain directory (1 minute)
bench-files: can-run
	$(GO_TEST) ./internal/state/capture -run '^$$' -benchtime 1x -bench SmallFiles
	$(BENCH) -bench Reopening $(BENCHFLAGS)

## bench-overload: four apps at up to 4 times their capacity, then a move, a stall and a failover (25 minutes, 8 cores)
bench-overload: can-run
	$(BENCH) -timeout 1h -bench 'Overload$$' -state-mib 256 $(BENCHFLAGS)

## bench-rate: 20,000 requests/s on three continents, bare and at both levels (about 4 minutes; needs some 40 cores)
bench-rate: can-run
	$(BENCH) -timeout 1h -bench 'HighRate$$' -state-mib 1024 $(BENCHFLAGS)

## bench-reads: where and how soon reads are answered on three continents, for both kinds of reader (about 6 minutes)
bench-reads: can-run
	$(BENCH) -timeout 1h -bench 'Reads$$' -state-mib 1024 $(BENCHFLAGS)

## bench-slow-copy: what a copy that is short of CPU, or keeps stopping, costs the reads near it (about 5 minutes)
.PHONY: bench-slow-copy
bench-slow-copy: can-run
	$(BENCH) -timeout 1h -bench 'SlowCopy$$' -state-mib 256 $(BENCHFLAGS)

## bench-stalls: a spell of stalls at a gateway, at the near voter and at the primary (5 minutes, 24 cores)
.PHONY: bench-stalls
bench-stalls: can-run
	$(BENCH) -bench 'Stalls$$' -state-mib 256 $(BENCHFLAGS)

## bench-starved: a primary whose machine cannot serve its continent, with a copy across an ocean (2 minutes, 16 cores)
.PHONY: bench-starved
bench-starved: can-run
	$(BENCH) -bench 'Starved$$' -state-mib 256 -cores 2 -noise-percent 30 $(BENCHFLAGS)

## bench-bytes: bytes, CPU, memory and disk for four kinds of store, then the bounds at full size (70 minutes, 55 GB of disk)
bench-bytes: can-run
	$(BENCH) -timeout 3h -bench 'Bytes(Quaystall|Rollback|Bolt|Random)' $(BENCHFLAGS) || failed=1; \
		$(GO_TEST) -timeout 30m ./test/e2e -run TestBounds -v -parallel 1 -full-size && test -z "$$failed"

## bench-move: 8 GiB across an ocean at 6,000 requests/s, then a power loss (about 10 minutes, 40 GB of disk)
bench-move: can-run
	$(BENCH) -timeout 1h -bench 'Move$$' $(BENCHFLAGS)

## bench-failover: the stop and the backlog of three failovers and three handovers at 8 GiB (about 5 minutes, 40 GB of disk)
bench-failover: can-run
	$(BENCH) -timeout 1h -bench 'Failover$$' $(BENCHFLAGS)

## bench-doubts: the writes that each of ten failovers leaves in doubt (2 minutes)
.PHONY: bench-doubts
bench-doubts: can-run
	$(BENCH) -bench 'Doubts$$' -state-mib 64 -failovers 10 $(BENCHFLAGS)

## bench-loss: writes at 1% packet loss, and how soon a limping primary is replaced (about 10 minutes, 40 GB of disk)
.PHONY: bench-loss
bench-loss: can-run
	$(BENCH) -timeout 1h -bench 'PacketLoss|LimpingPrimary' $(BENCHFLAGS)

## bench-slow-start: a move and a failover of an app that takes 20 s to start (about 2 minutes)
bench-slow-start: can-run
	$(BENCH) -bench 'SlowStart$$' $(BENCHFLAGS)

## bench-near-reads: how soon a crowd far from every copy has its reads answered nearby (5 minutes, 45 GB of disk)
bench-near-reads: can-run
	$(BENCH) -bench 'NearReads$$' $(BENCHFLAGS)

## bench-crashes: how soon writes resume after crashes, and after `node vouch` for a fleet (about 5 minutes)
bench-crashes: can-run
	$(BENCH) -timeout 1h -bench 'Crashes$$|Vouch$$' $(BENCHFLAGS)

## bench-releases: what good and bad deploys, and a backup, cost the clients (about 5 minutes)
bench-releases: can-run
	$(BENCH) -timeout 1h -bench 'Releases$$' -state-mib 2048 $(BENCHFLAGS)

## bench-bodies: the share of an ocean's link that 2 GiB gets, down and up (2 minutes, 5 GB of disk)
.PHONY: bench-bodies
bench-bodies: can-run
	$(BENCH) -bench 'Bodies$$' $(BENCHFLAGS)

## bench-streams: a message's wait beyond a write's floor, with 1,000 streams open (2 minutes)
bench-streams: can-run
	$(BENCH) -bench 'Streams$$' $(BENCHFLAGS)

## bench-queue: the wait for a 202 beyond the round trip to the nearest other site, at 2,000 requests/s (2 minutes)
bench-queue: can-run
	$(BENCH) -bench 'Queue$$' $(BENCHFLAGS)

## bench-neighbour: a service's waits while a hostile tenant shares its nodes (about 4 minutes)
bench-neighbour: can-run
	$(BENCH) -timeout 1h -bench Neighbour -state-mib 256 $(BENCHFLAGS)

## bench-examples: what replication costs other people's apps
bench-examples: example-images
	go test $(TAGS),examples -count 1 -timeout 30m ./test/examples -run '^$$' -bench Overhead -benchtime 1x

## bench-databases: PostgreSQL and Redis under both holds, beside their own replication (10 minutes)
bench-databases: can-run
	@scripts/setup --examples
	go test $(TAGS),examples -count 1 -timeout 30m ./test/examples -run '^$$' -bench Databases -benchtime 1x

## bench-pages: whole pages of five apps in Chromium, from another continent (45 minutes)
bench-pages: example-images
	go test $(TAGS),examples -count 1 -timeout 30m ./test/examples -run '^$$' -bench Pages -benchtime 1x

## bench-fleet: 5,000 tenants on 10 and on 70 nodes (long, and for a large machine; bench/README.md has smaller sizes)
bench-fleet: can-run
	$(BENCH) -timeout 3h -bench '^BenchmarkFleet$$' -state-mib 256 $(BENCHFLAGS)

## bench-storm: 500 wakes at once and a restart of all nodes, among 1,000 services; then apps that doze (15 minutes)
.PHONY: bench-storm
bench-storm: can-run
	$(BENCH) -timeout 1h -bench '^Benchmark(Storm|Doze)$$' $(BENCHFLAGS)

## bench-instances: 4,300 members of instances on each of 4 nodes, then busy markets against one primary (20 minutes)
.PHONY: bench-instances
bench-instances: can-run
	$(BENCH) -timeout 2h -bench '^Benchmark(Instances|Markets)$$' $(BENCHFLAGS)

## bench-balance: a saturated machine beside two empty ones, then the loss of a busy site, on four cores (6 minutes)
.PHONY: bench-balance
bench-balance: can-run
	$(BENCH) -timeout 30m -bench '^Benchmark(CrowdedMachine|Heirs)$$' $(BENCHFLAGS)

## bench-fleet-simulated: one node's and the catalog's work among 1,000 machines, 50,000 services and a million instances (4 minutes)
bench-fleet-simulated: setup
	$(BENCH) -timeout 30m -bench SimulatedFleet $(BENCHFLAGS)
	$(GO_TEST) ./internal/replica/directory -run '^$$' -bench Table

# What the targets above need, each installed if it is missing.
.PHONY: example-images setup can-test can-run

example-images:
	@scripts/setup --examples
	go run ./test/cmd/mkimage rails webdis django dokuwiki miniflux postgres redis pocketbase node-red wordpress mariadb mediawiki

setup:
	@scripts/setup

can-test:
	@scripts/setup --test

can-run:
	@scripts/setup --run

$(LINT): | setup
	GOBIN=$(CURDIR)/$(@D) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

$(NFPM): | setup
	GOBIN=$(CURDIR)/$(@D) go install github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0
