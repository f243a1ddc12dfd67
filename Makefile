export PATH := $(CURDIR)/.cache/go/bin:$(PATH):/usr/local/go/bin:/usr/sbin:/sbin
export CGO_ENABLED := 1
SHELL := bash

TAGS := -tags seccomp
# A cluster keeps about three cores busy, and a package under the race detector twice that.
AT_ONCE ?= $(shell echo $$((($$(nproc) + 2) / 3)))
LINT := .cache/bin/golangci-lint

.PHONY: bench-neighbour bench-releases soak-deploys large-bodies bench-fleet test-examples bench-examples example-images bench-bytes bench bench-short bench-crowds placesim bench-reads moves bench-move soak fuzz build demo test lint unit e2e setup can-run can-test schema clean bench-fleet-simulated

## build: the one binary, bin/driftwell
build: setup
	go build $(TAGS) -o bin/driftwell ./cmd/driftwell

.PHONY: example
## example: Quaystall's image, build/quaystall.tar
example: setup
	go run ./test/cmd/mkimage quaystall

## demo: Quaystall follows the sun over three continents, with the dashboard, until Ctrl-C
demo: can-run build example
	go build -o build/driftload ./test/cmd/driftload
	scripts/demo

## test: all that CI runs
test: lint unit e2e

lint: setup $(LINT)
	$(LINT) run

## unit: every package but the cluster tests, under the race detector
unit: can-test
	go test $(TAGS) -race -p $$((($(AT_ONCE) + 1) / 2)) -parallel 8 -timeout 15m $$(go list ./... | grep -Ev "/test/(e2e|soak)")

## e2e: clusters of real processes, with every kind of fault
e2e: can-test
	go test $(TAGS) -count 1 -p 1 -parallel $(AT_ONCE) -timeout 1h ./test/e2e/... ./test/soak

## moves: every fault in every phase of a move, and 100 handovers in a row (about 10 minutes on 8 cores)
moves: can-run
	go test $(TAGS) -count 1 -v -timeout 1h -parallel $$((($$(nproc) + 1) / 2)) ./test/e2e -run 'AMoveSurvives|HandoversInARow' -all-moves

## bench-neighbour: a service's waits while a hostile tenant shares its nodes (about 4 minutes)
bench-neighbour: can-run
	go test $(TAGS) -count 1 -timeout 1h ./bench -run '^$$' -bench Neighbour -benchtime 1x -state-mib 256 $(BENCHFLAGS)

## bench-reads: where and how soon reads are answered on three continents, for both kinds of reader (about 6 minutes)
bench-reads: can-run
	go test $(TAGS) -count 1 -timeout 1h ./bench -run '^$$' -bench 'Reads$$' -benchtime 1x -state-mib 1024 $(BENCHFLAGS)

## bench-rate: 20,000 requests/s on three continents, bare and at both levels (about 4 minutes; needs some 40 cores)
.PHONY: bench-rate
bench-rate: can-run
	go test $(TAGS) -count 1 -timeout 1h ./bench -run '^$$' -bench 'HighRate$$' -benchtime 1x -state-mib 1024 $(BENCHFLAGS)

## bench-bytes: bytes, CPU, memory and disk for four kinds of store, then the bounds at full size (70 minutes, 55 GB of disk)
bench-bytes: can-run
	go test $(TAGS) -count 1 -timeout 3h ./bench -run '^$$' -bench 'Bytes(Quaystall|Rollback|Bolt|Random)' -benchtime 1x $(BENCHFLAGS) || failed=1; \
		go test $(TAGS) -count 1 -timeout 30m ./test/e2e -run TestBounds -v -parallel 1 -full-size && test -z "$$failed"

## bench-capacity: the highest write rate, and waits and costs at 6,000 requests/s, each against the bare app (5 minutes)
.PHONY: bench-capacity
bench-capacity: can-run
	go test $(TAGS) -count 1 -timeout 1h ./bench -run '^$$' -bench 'Capacity$$|Peak$$' -benchtime 1x -state-mib 1024 $(BENCHFLAGS)

## bench-releases: what good and bad deploys, and a backup, cost the clients (about 5 minutes)
bench-releases: can-run
	go test $(TAGS) -count 1 -timeout 1h ./bench -run '^$$' -bench 'Releases$$' -benchtime 1x -state-mib 2048 $(BENCHFLAGS)

## bench-move: 8 GiB across an ocean at 6,000 requests/s, then a power loss (about 10 minutes, 40 GB of disk)
bench-move: can-run
	go test $(TAGS) -count 1 -timeout 1h ./bench -run '^$$' -bench 'Move$$' -benchtime 1x $(BENCHFLAGS)

## bench: the main job: a 30-minute day, bare and at both levels (100 minutes, 60 GB of disk; RUNS=3 for medians)
RUNS ?= 1
MAIN_JOB = go test $(TAGS) -count 1 -timeout 3h ./bench -run '^$$' -benchtime 1x $(JOBFLAGS) $(BENCHFLAGS)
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

## bench-fleet: 5,000 tenants on 10 and on 70 nodes (40 minutes on 32 cores; for less, see docs/fleet.md)
bench-fleet: can-run
	go test $(TAGS) -count 1 -timeout 3h ./bench -run '^$$' -bench '^BenchmarkFleet$$' -benchtime 1x -state-mib 256 $(BENCHFLAGS)

## bench-fleet-simulated: one node's and the catalog's work among 1,000 machines and 50,000 services (3 minutes)
bench-fleet-simulated: setup
	go test $(TAGS) -count 1 -timeout 30m ./bench -run '^$$' -bench SimulatedFleet -benchtime 1x $(BENCHFLAGS)

## placesim: the planner on 70 simulated sites with 5,000 services
placesim: setup
	go run ./test/cmd/placesim $(SIMFLAGS)

## test-examples: other people's apps through a power loss and a move (about 5 minutes, and as long again to build their images)
test-examples: example-images
	go test $(TAGS),examples -count 1 -timeout 30m -parallel $$((($$(nproc) + 7) / 8)) ./test/examples

## bench-examples: what replication costs each of them
bench-examples: example-images
	go test $(TAGS),examples -count 1 -timeout 30m ./test/examples -run '^$$' -bench . -benchtime 1x

example-images:
	@scripts/setup --examples
	go run ./test/cmd/mkimage webdis dokuwiki miniflux pocketbase

## soak: 1,000 faults on real processes, CLUSTERS at a time on two cores each, and 100,000 simulated seeds
CLUSTERS ?= 4
soak: can-run build
	go build $(TAGS) -race -o build/driftwell-race ./cmd/driftwell
	GORACE=atexit_sleep_ms=0 DRIFTWELL_BINARY=$(CURDIR)/bin/driftwell DRIFTWELL_KEEP=$(CURDIR)/build/failures \
		go test $(TAGS) -count 1 -v -timeout 0 -parallel $(CLUSTERS) ./test/soak \
		-run TestSoak -rounds 40 -faults 25 -race-binary $(CURDIR)/build/driftwell-race
	go test $(TAGS) -count 1 -v -timeout 0 ./test/sim -run 'TestServiceKeepsItsPromises$$' -seeds 100000

## soak-deploys: the same storms with deploys, good and ruinous, among them (about 5 minutes on 8 cores)
soak-deploys: can-run
	DRIFTWELL_KEEP=$(CURDIR)/build/failures go test $(TAGS) -count 1 -v -timeout 0 -parallel $(CLUSTERS) ./test/soak -run TestStormsWithDeploys -rounds 16 -faults 15

## large-bodies: 1 GiB up and 1 GiB down, with every node's memory watched
large-bodies: can-run
	go test $(TAGS) -count 1 -v -timeout 30m ./test/e2e -run TestBoundsHoldThroughALargeBodyEachWay -full-size

## fuzz: every fuzz test, for FUZZTIME each: a number of inputs, or a duration
FUZZTIME ?= 10000x
fuzz: can-run
	scripts/fuzz $(FUZZTIME)

## schema: rewrite the JSON Schema after a change to the spec's keys or to docs/spec.md
schema: setup
	go test $(TAGS) -count 1 ./internal/spec -run SchemaIsInStep -write-schema

setup:
	@scripts/setup

can-test:
	@scripts/setup --test

can-run:
	@scripts/setup --run

$(LINT): | setup
	GOBIN=$(CURDIR)/$(@D) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

clean:
	rm -rf bin build
