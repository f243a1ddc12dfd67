// Package watchdog tells a disk that has stopped from one that is busy.
//
// A disk that hangs returns no error: whoever touches it waits, perhaps for ever. So the
// watchdog writes, syncs and reads back one block now and then, and times that from another goroutine.
// It times the disk's other users too, through [Calls], since a part of a disk can hang by itself.
// A write that fails is no hang, since every other user of the disk is told of such errors too.
//
// [Run] owns both goroutines, and [Early.Run] two of its own.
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
	// Calls, if set, are those of the disk's other users.
	Calls *Calls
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
	hung, stuck := false, false
	tick := func(probeIsOverdue bool) {
		if stuck = config.Calls.tick(); (stuck || probeIsOverdue) && !hung {
			hung = true
			config.OnChange(hung)
		}
	}
	for notify.Await(ctx, ticker.C) {
		tick(false)
		began, ticks, done := time.Now(), 0, make(chan error, 1)
		go func() { done <- probe(config.FS, config.Path) }()
		for waiting := true; waiting; {
			select {
			case <-ticker.C:
				ticks++
				tick(ticks >= ticksUntilHung)
			case err := <-done:
				if speed.changesWith(ticks > 0) && config.OnSlow != nil {
					config.OnSlow(speed.slow)
				}
				if waiting = false; ticks > 0 {
					config.Logger.Warn("the disk is slow", "write_took", time.Since(began).Round(time.Millisecond), "error", err)
				} else if hung && !stuck {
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
	p.contrary++
	if slowProbe == p.slow {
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
	if err == nil {
		_, err = f.ReadDiskAt(make([]byte, len(block)), 0)
	}
	return errors.Join(err, f.Close())
}
