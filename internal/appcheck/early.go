package appcheck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/app"
	"github.com/driftwell/driftwell/internal/replica/standby"
	"github.com/driftwell/driftwell/internal/state/capture"
)

const (
	// DefaultEarlyWait stands for a [Config.EarlyWait] of zero.
	DefaultEarlyWait = 15 * time.Second
	// Calls on the state that begin within loadSpread of the first are taken for parts of one load.
	loadSpread = 500 * time.Millisecond
	earlyPoll  = 20 * time.Millisecond
)

// tryEarlyStart gives the app a trial of its own, since its primary does not outlive that.
func (r *Report) tryEarlyStart(ctx context.Context, cfg Config) error {
	r.ask(StartsEarly, "Is it fit for `early_start`?")
	if !standby.CanStartEarly(cfg.Spec) {
		r.find(StartsEarly, Passed, "With sidecars, `scratch` or several directories, no app is started early.")
		return nil
	}
	if r.MayLoseData() || r.Finding(WritesFirst).Outcome != Passed {
		r.find(StartsEarly, Untested, "This needs samples that show the app to keep its data.")
		return nil
	}
	t := &trial{Report: newReport(cfg.Spec)}
	t.ask(StartsEarly, "")
	if err := t.classify(cfg.Spec, cfg.Samples); err != nil {
		return err
	}
	cfg.Dir = filepath.Join(cfg.Dir, "early")
	err := t.hold(ctx, cfg, []func(context.Context) error{t.compareAcrossEarlyStart})
	for _, found := range []*Finding{t.Finding(StartsEarly), t.Finding(Recovers)} {
		r.find(StartsEarly, found.Outcome, found.Detail)
	}
	return err
}

func (t *trial) compareAcrossEarlyStart(ctx context.Context) error {
	if _, err := t.sendOnce(ctx); err != nil {
		return err
	}
	for _, write := range t.writes {
		t.client.submit(t.primary, write, 1)
	}
	before, err := t.cut(ctx, true)
	if err != nil {
		return err
	}
	defer before.Close()
	wait := cmp.Or(t.cfg.EarlyWait, DefaultEarlyWait)
	shown, err := t.startEarly(ctx, wait)
	if err != nil {
		return err
	}
	after, err := t.cut(ctx, true)
	if err != nil {
		return err
	}
	defer after.Close()
	saved, err := t.readFresh(ctx, after, "following an early start")
	if err != nil {
		return err
	}
	t.find(StartsEarly, Warned, fmt.Sprintf("It lost nothing by waiting %v for its state, but a real wait may take days. "+
		"If it has a slower timer, try that with --early-wait.", wait))
	return t.withSuccessor(ctx, before, afterAnswer, func(usual *successor) error {
		want := t.readAll(usual.App)
		noises := make([]noise, len(t.reads))
		if err := t.learnAllNoise(ctx, usual, afterAnswer, want, noises); err != nil {
			return err
		}
		for _, answers := range [][]*answer{shown, saved} {
			for i, got := range answers {
				if d := noises[i].differ(want[i], got); d != nil {
					t.find(StartsEarly, Failed, d.describe(t.reads[i], "a plain start", "one whose load had to wait")+
						". A move or a failover could erase its data. Remove `early_start`.")
				}
			}
		}
		return nil
	})
}

// startEarly replaces the primary with one that has waited for its state, and returns its answers if it is healthy.
func (t *trial) startEarly(ctx context.Context, wait time.Duration) (shown []*answer, err error) {
	if err := errors.Join(t.primary.Close(), t.mount.Close()); err != nil {
		return nil, err
	}
	t.head.Close()
	options := app.ForLayers(t.launcher.Spec, capture.Options{Locks: true})
	waiting, err := capture.NewStandby(filepath.Join(t.cfg.Dir, "standby"), t.volume, options)
	if err != nil {
		return nil, err
	}
	launcher := t.launcher
	launcher.GuardLayer = waiting.MountLayer
	t.primary, err = launcher.Create(waiting.Dir())
	if err != nil {
		return nil, errors.Join(err, waiting.Close())
	}
	visit, running := waiting.Expect(t.primary.MayOwnThread), make(chan error, 1)
	go func() { running <- t.primary.Run() }() // Even that may wait for the state.
	t.holdVisit(ctx, visit, wait)
	t.mount, t.head, err = waiting.Promote()
	if err != nil {
		visit.Refuse()
		return nil, errors.Join(err, <-running, t.primary.Close())
	}
	t.closers = append(t.closers, t.mount.Close, t.primary.Close)
	visit.End()
	if <-running == nil && t.primary.WaitHealthy(ctx) == nil { // A node would start any other afresh.
		shown = t.readAll(t.primary)
	}
	return shown, nil
}

// holdVisit lets the app get as far as it can, and then wait. A timer that reaches for the state ends that wait.
func (t *trial) holdVisit(ctx context.Context, visit *capture.Visit, wait time.Duration) {
	await := func(most time.Duration, done func() bool) bool {
		deadline := time.Now().Add(most)
		for !done() {
			if time.Now().After(deadline) || t.primary.Err() != nil || !notify.Sleep(ctx, earlyPoll) {
				return false
			}
		}
		return true
	}
	await(t.cfg.Spec.Limits.StartTimeout, func() bool {
		ports, _ := t.primary.ListeningPorts() // without them it waits for the timeout
		return visit.Reached() || slices.Contains(ports, t.cfg.Spec.AppPort())
	})
	notify.Sleep(ctx, loadSpread) // Run sees the end of ctx
	if loading := visit.Calls(); await(wait, func() bool { return visit.Calls() > loading }) {
		t.find(StartsEarly, Untested, "While its load was waiting, the app reached for its state again, as a timer would. "+
			"If that was to save, then only chance decides whether an empty store replaces its data.")
	}
}
