package testkit

import (
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"testing/synctest"
)

// Bubble is [synctest.Test], made safe for the race detector, under which the process runs on one thread meanwhile.
// It is therefore not for parallel tests.
//
// Go 1.26 gives all of a bubble's timers one context in the race detector. Two goroutines that select on timers
// which are already due can use it at the same moment, and that crashes the process.
func Bubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test) //nolint:forbidigo // This is the one place that may.
}
