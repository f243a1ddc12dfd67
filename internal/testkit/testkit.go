// Package testkit holds the few functions that the tests of many packages need. It
// knows nothing of Driftwell.
package testkit

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"
	"time"
)

// T is what a plain test and a property test have in common.
type T interface {
	Helper()
	Fatalf(format string, args ...any)
}

// Check fails the test at once if there is an error.
func Check(t T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatalf("%v", err)
	}
}

// Must returns the value of a call that only sets a test up, and panics if that failed.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Await returns once a condition holds, and fails the test if it never does.
func Await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	Polling{Every: 10 * time.Millisecond, For: time.Minute}.Await(t, what, holds)
}

// patienceVariable may have a whole number by which to multiply the wait for a condition, on an emulated machine.
const patienceVariable = "DRIFTWELL_PATIENCE"

// Polling says how often a condition is looked at, and for how long.
type Polling struct{ Every, For time.Duration }

// Await is the package's [Await], with these times.
func (p Polling) Await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	factor, _ := strconv.Atoi(os.Getenv(patienceVariable)) // anything else counts as one
	deadline, poll := time.After(p.For*time.Duration(max(factor, 1))), time.Tick(p.Every)
	for !holds() {
		select {
		case <-poll:
		case <-deadline:
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

// Run calls run in a goroutine. stop, or the end of the test, ends its context
// and waits for it.
func Run(t testing.TB, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		run(ctx)
	}()
	stop = func() {
		cancel()
		<-done
	}
	t.Cleanup(stop)
	return stop
}

// NewRand prints its seed. SEED in the environment repeats a run.
func NewRand(t testing.TB) *rand.Rand {
	seed, err := strconv.ParseUint(os.Getenv("SEED"), 10, 64)
	if err != nil {
		seed = rand.Uint64()
	}
	t.Logf("SEED=%d", seed)
	return rand.New(rand.NewPCG(seed, 0))
}

// Noise returns bytes that do not compress, the same ones each time.
func Noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // it never fails
	return data
}
