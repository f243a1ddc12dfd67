package container

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/container/image"
)

// spoke is set by the first write to it.
type spoke struct{ atomic.Bool }

func (s *spoke) Write(text []byte) (int, error) { s.Store(true); return len(text), nil }

func TestStopWaitsOnlyForAnAppThatCanReceiveItsSignal(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	build := exec.Command("cc", "-static", "-o", filepath.Join(root, "stopper"), "testdata/stopper/stopper.c")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	for name, tc := range map[string]struct {
		way, imageSignal, signal string
		saves                    bool
	}{
		"no handler":                     {way: "none"},
		"no handler, and busy":           {way: "spin"},
		"ignored":                        {way: "ignore"},
		"a handler for another signal":   {way: "quit"},
		"a handler that raises it again": {way: "raise"},
		"a handler that removes itself":  {way: "once", saves: true},
		"sigwait":                        {way: "sigwait", saves: true},
		"signalfd":                       {way: "signalfd", saves: true},
		"the image's signal":             {way: "quit", imageSignal: "SIGQUIT", saves: true},
		"the image's signal, by number":  {way: "quit", imageSignal: "3", saves: true},
		"the spec's signal":              {way: "quit", imageSignal: "SIGINT", signal: "quit", saves: true},
		"an image with a wrong name":     {way: "once", imageSignal: "SIGNONE", saves: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if _, err := signalSent(); err != nil && tc.way == "raise" {
				t.Skip("the kernel does not count signals:", err)
			}
			var ready spoke
			stopper := &image.Image{Root: root, Cmd: []string{"/stopper", tc.way}, StopSignal: tc.imageSignal}
			c := start(t, Config{Image: stopper, StopSignal: tc.signal, Output: &ready})
			eventually(t, "the app is ready", ready.Load)
			patience, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			check(t, errors.Join(c.Stop(patience, time.Hour), patience.Err()))
			if exit, _ := errors.AsType[*ExitError](c.Err()); exit == nil || (exit.Code == 42) != tc.saves {
				t.Errorf("it ended with: %v", c.Err())
			}
		})
	}
}
