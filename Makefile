export PATH := $(CURDIR)/.cache/go/bin:$(PATH):/usr/local/go/bin:/usr/sbin:/sbin
export CGO_ENABLED := 1
SHELL := bash

TAGS := -tags seccomp
LINT := .cache/bin/golangci-lint

.PHONY: build demo test lint unit e2e setup can-run clean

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
	go test $(TAGS) -race -timeout 15m $$(go list ./... | grep -v /test/e2e)

## e2e: clusters of real processes, with every kind of fault
e2e: can-run
	go test $(TAGS) -count 1 -timeout 30m ./test/e2e/...

setup:
	@scripts/setup

can-run:
	@scripts/setup --run

$(LINT): | setup
	GOBIN=$(CURDIR)/$(@D) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

clean:
	rm -rf bin build
