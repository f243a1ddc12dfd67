// Package watchdog tells a disk that has stopped from one that is busy.
//
// A disk that hangs returns no error: whoever touches it waits, perhaps for ever. So the
// watchdog writes and syncs one block now and then, and times that from another goroutine.
// A write that fails is no hang, since every other user of the disk is told of such errors too.
//
// [Run] owns both goroutines.
package watchdog

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/notify"
)

// ticksUntilHung divides [Config.Timeout] into the time between probes.
const ticksUntilHung = 5

// A disk is slow once probesUntilSlow in a row have each outlasted a tick, and until probesUntilPrompt in a row have not.
const probesUntilSlow, probesUntilPrompt = 4, 10

// Config says what to watch.
type Config struct {
	// Path names a file of the watchdog's own.
	FS   disk.FS
	Path string
	// Timeout is how long one write may take. All of it is added to the failover
	// from a hung disk; too little takes a busy disk for a hung one.
	Timeout time.Duration
	// OnChange is called when the disk hangs, and when it works again. It must not touch the disk.
	OnChange func(hung bool)
	// OnSlow, if it is set, is likewise called when the disk has become very slow, and when it no longer is.
	OnSlow func(slow bool)
	Logger *slog.Logger
}

// Run watches until ctx has ended and the last probe has returned.
//
// A hung disk counts as working again only after a probe that was prompt, so one that
// finishes a write now and then does not come and go. Waits are counted in ticks, which a
// paused process misses, so the disk is not blamed for a pause.
func Run(ctx context.Context, config Config) {
	ticker := time.NewTicker(config.Timeout / ticksUntilHung)
	defer ticker.Stop()
	var speed pace
	for hung := false; notify.Await(ctx, ticker.C); {
		began, ticks, done := time.Now(), 0, make(chan error, 1)
		go func() { done <- probe(config.FS, config.Path) }()
		for waiting := true; waiting; {
			select {
			case <-ticker.C:
				if ticks++; ticks == ticksUntilHung && !hung {
					hung = true
					config.OnChange(hung)
				}
			case err := <-done:
				if speed.changesWith(ticks > 0) && config.OnSlow != nil {
					config.OnSlow(speed.slow)
				}
				if waiting = false; ticks > 0 {
					config.Logger.Warn("the disk is slow", "write_took", time.Since(began).Round(time.Millisecond), "error", err)
				} else if hung {
					hung = false
					config.OnChange(hung)
				}
			}
		}
	}
}

// pace is whether a disk counts as slow, and how many probes in a row have said otherwise.
type pace struct {
	slow     bool
	contrary int
}

func (p *pace) changesWith(slowProbe bool) bool {
	if p.contrary++; slowProbe == p.slow {
		p.contrary = 0
	}
	if p.slow && p.contrary < probesUntilPrompt || !p.slow && p.contrary < probesUntilSlow {
		return false
	}
	p.slow, p.contrary = !p.slow, 0
	return true
}

// block is a whole one, so that writing it needs no read.
var block [4096]byte

func probe(fs disk.FS, path string) error {
	f, err := fs.Create(path)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(block[:], 0); err == nil {
		err = f.Sync()
	}
	return errors.Join(err, f.Close())
}
