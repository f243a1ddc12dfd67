export PATH := $(CURDIR)/.cache/go/bin:$(PATH):/usr/local/go/bin:/usr/sbin:/sbin
export CGO_ENABLED := 1
SHELL := bash

TAGS := -tags seccomp
LINT := .cache/bin/golangci-lint

.PHONY: bench-reads moves bench-move soak fuzz build demo test lint unit e2e setup can-run clean

## build: the one binary, bin/driftwell
build: setup
	go build $(TAGS) -o bin/driftwell ./cmd/driftwell

## demo: Quaystall on three continents, until Ctrl-C
demo: can-run build
	go run ./test/cmd/mkimage quaystall
	scripts/demo

## test: all that CI runs
test: lint unit e2e

lint: setup $(LINT)
	$(LINT) run

## unit: every package but the cluster tests, under the race detector
unit: can-run
	go test $(TAGS) -race -timeout 15m $$(go list ./... | grep -Ev "/test/(e2e|soak)")

## e2e: clusters of real processes, with every kind of fault
e2e: can-run
	go test $(TAGS) -count 1 -timeout 30m ./test/e2e/... ./test/soak

## moves: every fault in every phase of a move, and 100 handovers in a row (about 10 minutes on 8 cores)
moves: can-run
	go test $(TAGS) -count 1 -v -timeout 1h -parallel $$((($$(nproc) + 1) / 2)) ./test/e2e -run 'AMoveSurvives|HandoversInARow' -all-moves

## bench-reads: where and how soon reads are answered on three continents, for both kinds of reader (about 6 minutes)
bench-reads: can-run
	go test $(TAGS) -count 1 -timeout 1h ./bench -run '^$$' -bench 'Reads$$' -benchtime 1x -state-mib 1024 $(BENCHFLAGS)

## bench-move: 8 GiB across an ocean at 6,000 requests/s, then a power loss (about 6 minutes, 30 GB of disk)
bench-move: can-run
	go test $(TAGS) -count 1 -timeout 1h ./bench -run '^$$' -bench 'Move$$' -benchtime 1x $(BENCHFLAGS)

## soak: 1,000 faults on real processes (about 20 minutes on 16 cores), and 100,000 simulated seeds
soak: can-run build
	go build $(TAGS) -race -o build/driftwell-race ./cmd/driftwell
	DRIFTWELL_BINARY=$(CURDIR)/bin/driftwell DRIFTWELL_KEEP=$(CURDIR)/build/failures \
		go test $(TAGS) -count 1 -v -timeout 0 -parallel $$((($$(nproc) + 1) / 2)) ./test/soak \
		-rounds 40 -faults 25 -race-binary $(CURDIR)/build/driftwell-race
	go test $(TAGS) -count 1 -v -timeout 0 ./test/sim -run 'TestServiceKeepsItsPromises$$' -seeds 100000

## fuzz: every fuzz test, for FUZZTIME each: a number of inputs, or a duration
FUZZTIME ?= 10000x
fuzz: can-run
	scripts/fuzz $(FUZZTIME)

setup:
	@scripts/setup

can-run:
	@scripts/setup --run

$(LINT): | setup
	GOBIN=$(CURDIR)/$(@D) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

clean:
	rm -rf bin build
