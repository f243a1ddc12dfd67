package devcluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
)

const (
	// noisePeriod is the mean time from one stall of a noisy host to the next. None is so long as to pass for a crash.
	noisePeriod     = 100 * time.Millisecond
	maxNoisePercent = 90
)

// setNoise has the machine stand still for that share of the time, as a guest does while its host runs others.
func (m *machine) setNoise(percent float64) error {
	if !within(percent, maxNoisePercent) {
		return fmt.Errorf("the share that is withheld must be from 0 to %d percent", maxNoisePercent)
	}
	m.quieten()
	m.noisePercent = percent
	m.makeNoise()
	return nil
}

// makeNoise begins the stalls, if there are to be any and the machine is running.
func (m *machine) makeNoise() {
	r := m.running()
	if runs := r != nil && !r.paused.Load(); !runs || m.noisePercent == 0 {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended, share := make(chan struct{}), m.noisePercent/100
	m.endNoise = func() { cancel(); <-ended }
	go func() {
		defer close(ended)
		for ctx.Err() == nil {
			period := noisePeriod/2 + rand.N(noisePeriod)
			stall := time.Duration(share * float64(period))
			thawAt := time.Now().Add(stall)
			_ = m.cgroup.Freeze(0) // It need not settle, and the process may have ended.
			notify.Sleep(ctx, time.Until(thawAt))
			_ = m.cgroup.Thaw()
			notify.Sleep(ctx, period-stall)
		}
	}()
}

// quieten ends the stalls, and so leaves the freezer to the caller.
func (m *machine) quieten() {
	if m.endNoise != nil {
		m.endNoise()
		m.endNoise = nil
	}
}
