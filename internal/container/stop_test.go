package container

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"
)

// spoke is set by the first write to it.
type spoke struct{ atomic.Bool }

func (s *spoke) Write(text []byte) (int, error) { s.Store(true); return len(text), nil }

func TestStopWaitsOnlyForAnAppThatCanReceiveItsSignal(t *testing.T) {
	t.Parallel()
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
		"saving after it raises it":      {way: "raise-and-go-on", saves: true},
		"sigwait":                        {way: "sigwait", signal: "USR1", saves: true},
		"signalfd":                       {way: "signalfd", signal: "USR1", saves: true},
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
			config := probe("take-signal", tc.way)
			config.Image.StopSignal, config.StopSignal, config.Output = tc.imageSignal, tc.signal, &ready
			c := start(t, config)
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
