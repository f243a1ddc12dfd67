package appcheck

// A link that confirms an address or spends a voucher changes the files only the first time that it is followed.
// So each read is watched where it first meets a state: in a fresh process, before any write and after each.

import (
	"context"
	"slices"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// watchAhead watches requests that the primary has yet to get.
func (t *trial) watchAhead(ctx context.Context, samples []Sample) error {
	if len(samples) == 0 || slices.ContainsFunc(samples, Sample.isCommand) {
		return nil
	}
	now, err := t.cut(ctx, true)
	if err != nil {
		return err
	}
	defer now.Close()
	return t.withSuccessor(ctx, now, afterAnswer, func(next *successor) error {
		_, err := t.sendWatched(ctx, now, next, samples)
		return err
	})
}

// sendWatched sends samples to a process that has just started at a version, and notes those that change its files.
func (t *trial) sendWatched(
	ctx context.Context, at *volume.View, next *successor, samples []Sample,
) ([]*answer, error) {
	answers := make([]*answer, len(samples))
	for i, sample := range samples {
		send := func() { answers[i] = t.client.send(next.App, sample, 1) }
		if sample.isCommand() || t.unasked != nil || t.firstChanges[sample.Request] != nil {
			send()
			continue
		}
		changes, err := next.changesDuring(send)
		if err == nil && len(changes) > 0 {
			if err = t.watchIdle(ctx, at); t.unasked == nil {
				t.firstChanges[sample.Request] = &changes[0]
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return answers, nil
}

// watchIdle finds out whether a process that starts at a version changes its files with no request at all.
func (t *trial) watchIdle(ctx context.Context, at *volume.View) error {
	return t.withSuccessor(ctx, at, afterAnswer, func(idle *successor) error {
		changes, err := idle.changesDuring(func() { notify.Sleep(ctx, clockPatience) }) // Run sees the end of ctx
		if len(changes) > 0 {
			t.unasked = &changes[0]
		}
		return err
	})
}
