package driver

import (
	"context"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/id"
)

// Receive takes a message from another node, and keeps msg. It never waits, for the disk or for
// another goroutine. When too much is queued the message is dropped.
func (d *Driver) Receive(from id.Node, msg []byte) {
	if in := (input{from, msg, time.Now()}); len(msg) > 0 && !d.deliverAtOnce(in) {
		d.inbox.put(in)
		d.inputs.Raise()
	}
}

// deliverAtOnce handles a routine message on the caller's goroutine, since waking another takes longer than that
// does. It declines if the message would pass an earlier input, or might keep the caller from other groups' messages.
func (d *Driver) deliverAtOnce(in input) (delivered bool) {
	if !d.mu.TryLock() {
		return false
	}
	defer d.unlock()
	if !d.inbox.isIdle() || !d.group.IsRoutine(in.msg) || d.config.WAL.Backlogged() {
		return false
	}
	d.step(func(now time.Duration) { d.deliver(now, in) })
	return true
}

// LivenessChanged says that a node has gone down, come up or restarted. It never
// blocks.
func (d *Driver) LivenessChanged(node id.Node) {
	d.inbox.put(input{node: node})
	d.inputs.Raise()
}

// Tick has the group look again at all that may have become due. It never blocks.
func (d *Driver) Tick() {
	d.wantTick.Store(true)
	d.inputs.Raise()
}

// NoteRead says that the copy has been asked for a read, and so must follow the log closely. It never blocks.
func (d *Driver) NoteRead() {
	if !d.wasRead.Load() {
		d.wasRead.Store(true)
	}
	if d.isUnread.Load() {
		d.Tick()
	}
}

// passOnRead tells the group of reads, but no more often than it needs. d.mu is held.
func (d *Driver) passOnRead(now time.Duration) {
	const interval = 100 * time.Millisecond
	if due := now-d.toldOfReadAt >= interval || d.group.IsUnread(); due && d.wasRead.Swap(false) {
		d.toldOfReadAt = now
		d.group.Read(now)
	}
}

func (d *Driver) takeInputs() {
	if d.wantAsk.Swap(false) {
		d.with(d.group.WantConfirmation)
	}
	for _, in := range d.inbox.take() {
		d.with(func(now time.Duration) { d.deliver(now, in) })
	}
	d.inbox.done()
	if d.wantTick.Swap(false) {
		d.tick()
	}
}

func (d *Driver) tick() {
	d.with(func(now time.Duration) {
		d.timerAt = group.Never
		d.group.Tick(now)
	})
}

func (d *Driver) deliver(now time.Duration, in input) {
	if in.msg == nil {
		d.group.LivenessChanged(now, in.node)
		return
	}
	before := d.group.Followed()
	if err := d.group.Receive(now, in.node, in.msg); err != nil {
		d.config.Logger.Warn("dropped a message", "service", d.config.Service, "from", in.node, "error", err)
	}
	after := d.group.Followed()
	if following := before.Index != 0 && after.Index != 0; following && after != before && d.config.Arrived != nil {
		d.config.Arrived(after, in.at)
	}
}

func (d *Driver) sync() {
	d.mu.Lock()
	point, due := d.group.Unsynced()
	d.mu.Unlock()
	if !due || d.ctx.Err() != nil {
		return
	}
	if err := d.config.WAL.Sync(); err != nil {
		d.fail(fmt.Errorf("sync the log: %w", err))
		return
	}
	d.with(func(now time.Duration) { d.group.Synced(now, point) })
}

func (d *Driver) runTask() {
	var task group.Task
	d.with(func(time.Duration) { task, _ = d.group.NextTask() })
	switch task.Kind {
	case group.Apply:
		if err := d.apply(task); err != nil {
			d.fail(err)
		}
	case group.Lead:
		d.config.Machine.Lead(task.Term)
	case group.Follow:
		d.config.Machine.Follow()
	case group.Fetch:
		d.fetch(task.Sources)
	}
}

func (d *Driver) apply(task group.Task) error {
	entries, err := group.ReadEntries(d.log, task.From, task.Through)
	if err != nil || len(entries) == 0 {
		return err
	}
	for _, e := range entries {
		if d.ctx.Err() != nil {
			return nil
		}
		if err := d.config.Machine.Apply(e); err != nil {
			return fmt.Errorf("apply entry %d: %w", e.Index, err)
		}
	}
	d.with(func(now time.Duration) { d.group.Applied(now, entries[len(entries)-1].Position()) })
	return nil
}

func (d *Driver) fetch(sources []id.Node) {
	ctx, cancel := context.WithCancel(d.ctx)
	defer cancel()
	d.with(func(time.Duration) { d.cancelFetch = cancel })
	mark, err := d.config.Machine.Fetch(ctx, sources)
	if err != nil {
		d.config.Logger.Warn("could not fetch a copy", "service", d.config.Service, "from", sources, "error", err)
		mark = nil
	}
	d.with(func(now time.Duration) {
		d.cancelFetch = nil
		d.group.Fetched(now, mark)
	})
}
