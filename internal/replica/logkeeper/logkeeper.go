// Package logkeeper keeps what a service's containers print, on the disks of its members.
//
// The member that hears a line stores it within a second, and sends it to the group's voters. A member that is new, or
// sees a new term, fetches what it lacks. None of this goes through the group's log, so no response waits for it,
// and an app that never becomes healthy is heard too. In return, nothing is promised of a crashed node's last second.
//
// A [Keeper] has a timer while lines are waiting, and a goroutine while it stores, sends or fetches some.
package logkeeper

import (
	"context"
	"crypto/rand"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftwell/driftwell/internal/applog"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/app"
)

const (
	// flushDelay is how long a line waits in memory, and so how much of the log a crash can lose.
	flushDelay = 500 * time.Millisecond
	// maxWaitingBytes is how much is kept of what an app prints between two flushes. The oldest lines go first.
	maxWaitingBytes = 2 << 20
	// lineOverheadBytes is about what a line takes in a batch beside its source and text.
	lineOverheadBytes = 8
	// A member sends each voter at most this much, so that logs take little of a link that commits need.
	sentBytesPerSecond, sentBurstBytes = 16 << 10, 256 << 10
	// patience bounds a wait for another node, or for a disk that may hang.
	patience = time.Second
)

// Config is what a Keeper works with.
type Config struct {
	Node id.Node
	Disk disk.FS
	// Dir is the member's. The Keeper never makes it.
	Dir     string
	HasRoom func() bool
	// OfInstance keeps less.
	OfInstance bool
	// Send gives a batch to the other voters, as far as it can.
	Send func(context.Context, applog.Batch)
	// Fetch asks the other members for the batches that have unseen lines, and do not end before since.
	Fetch  func(ctx context.Context, seen applog.Seen, since time.Time) []applog.Batch
	Logger *slog.Logger
}

func (c Config) limit() int {
	if c.OfInstance {
		return maxInstanceWeight
	}
	return maxWeight
}

// Keeper keeps one member's copy of its service's log. It is safe for concurrent use.
type Keeper struct {
	// Series tells this member's lines from those of an earlier one on the node.
	Series string

	cfg     Config
	sending *rate.Limiter

	mu           sync.Mutex
	waiting      []applog.Line
	waitingBytes int
	timer        *time.Timer

	// file is taken from the channel by whoever uses it. It is nil once the Keeper is closed.
	file chan *file
}

// New returns a Keeper. It does no I/O.
func New(cfg Config) *Keeper {
	k := &Keeper{Series: rand.Text(), cfg: cfg, file: make(chan *file, 1)}
	k.sending = rate.NewLimiter(sentBytesPerSecond, sentBurstBytes)
	k.file <- &file{disk: cfg.Disk, path: filepath.Join(cfg.Dir, "output"), limit: cfg.limit()}
	return k
}

// Label makes one of this member's lines into one of the service's.
func (k *Keeper) Label(l app.Line) applog.Line {
	return applog.Line{Node: k.cfg.Node, Series: k.Series, Number: l.Number, Time: l.Time, Source: l.Source, Text: l.Text}
}

// Hear takes the member's lines, in order. It never waits.
func (k *Keeper) Hear(line app.Line) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.waiting, k.waitingBytes = append(k.waiting, k.Label(line)), k.waitingBytes+size(k.Label(line))
	for k.waitingBytes > maxWaitingBytes {
		k.waiting, k.waitingBytes = k.waiting[1:], k.waitingBytes-size(k.waiting[0])
	}
	if k.timer == nil {
		k.timer = time.AfterFunc(flushDelay, k.flush)
	}
}

func size(l applog.Line) int { return len(l.Source) + len(l.Text) + lineOverheadBytes }

func (k *Keeper) flush() {
	k.mu.Lock()
	lines, timer := k.waiting, k.timer
	k.waiting, k.waitingBytes, k.timer = nil, 0, nil
	k.mu.Unlock()
	if timer != nil {
		timer.Stop()
	}
	if len(lines) == 0 {
		return
	}
	batch := applog.Pack(lines)
	var storing sync.WaitGroup
	defer storing.Wait()
	storing.Go(func() { k.Store(batch) })
	if k.sending.AllowN(time.Now(), len(batch.Packed)) {
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		k.cfg.Send(ctx, batch)
	}
}

// withFile does nothing if the Keeper is closed, or its disk hangs.
func (k *Keeper) withFile(use func(*file) error) {
	select {
	case <-time.After(patience):
	case f := <-k.file:
		defer func() { k.file <- f }()
		if f == nil {
			return
		}
		if err := use(f); err != nil {
			k.cfg.Logger.Debug("keeping the app's output", "error", err) // The volume reports a failing disk.
		}
	}
}

// Store adds batches to the member's copy, if there is room.
func (k *Keeper) Store(batches ...applog.Batch) {
	k.withFile(func(f *file) error {
		if len(batches) == 0 || !k.cfg.HasRoom() {
			return nil
		}
		return f.add(batches)
	})
}

func (k *Keeper) stored() (batches []applog.Batch) {
	k.withFile(func(f *file) (err error) { batches, err = f.read(); return err })
	return batches
}

// Unseen returns the batches that have unseen lines and do not end before since, and adds them to seen.
// recent are the member's last lines, which may not be on its disk.
func (k *Keeper) Unseen(seen applog.Seen, since time.Time, recent []app.Line) []applog.Batch {
	var batches []applog.Batch
	k.withFile(func(f *file) (err error) { batches, err = f.unseen(seen); return err })
	batches = seen.AddNew(slices.DeleteFunc(batches, func(b applog.Batch) bool { return b.End.Before(since) }))
	var rest []applog.Line
	for _, line := range recent {
		if rest != nil || !seen.Has(k.Series, applog.Range{First: line.Number, Last: line.Number}) {
			rest = append(rest, k.Label(line))
		}
	}
	if rest != nil {
		batches = append(batches, applog.Pack(rest))
	}
	return batches
}

// IsNew reports whether the member has never stored a line.
func (k *Keeper) IsNew() (isNew bool) {
	k.withFile(func(f *file) error { isNew = !f.exists(); return nil })
	return isNew
}

// CatchUp stores what the other members have and this one lacks.
func (k *Keeper) CatchUp(ctx context.Context) {
	stored, seen, keptWeight := k.stored(), applog.Seen{}, k.cfg.limit()/2
	var since time.Time
	seen.AddNew(stored)
	if weigh(stored...) >= keptWeight { // Older lines would only be dropped again.
		since = newest(stored, keptWeight)[0].End
	}
	k.Store(k.cfg.Fetch(ctx, seen, since)...)
}

// Close stores and sends the last lines. The Keeper leaves its directory alone from then on.
func (k *Keeper) Close() {
	k.flush()
	<-k.file
	k.file <- nil
}
