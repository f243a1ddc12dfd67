package member

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/control/jobs"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/leader"
	"github.com/driftwell/driftwell/internal/replica/lifecycle"
	"github.com/driftwell/driftwell/internal/replica/schedule"
)

func (m *Member) newJobRunner() *schedule.Runner {
	return &schedule.Runner{
		Member: scheduled{m}, Node: m.node.Self, Tenant: m.Sandbox.Tenant, Turns: m.node.jobTurns,
		Output: &m.Sandbox.Output, Logger: m.logger, Now: m.node.WallClock.Reached,
	}
}

// epoch names the [jobs.Epoch], if the member knows it, and tells the runner of the next.
func (m *Member) epoch() (_ string, known bool) {
	r := m.view.Load().run
	if r == nil {
		return "", false
	}
	group := r.driver.Status()
	if group.Configuration == nil {
		return "", false
	}
	after := func(restartNonce uint64) string { return fmt.Sprint(m.ID, " ", restartNonce) }
	m.jobs.Foresee(after(group.NextRestart.Nonce), group.NextRestart.Causes)
	return after(group.Configuration.LastDoubtfulRestart()), true
}

func (m *Member) tickJobs(v *view) {
	releases := m.releases.Load()
	if releases == nil || len(releases.Current.Spec.Schedule) == 0 || releases.Current.Spec.Stopped {
		return
	}
	if epoch, known := m.epoch(); known && !releases.Current.Spec.OnlyListsInstances(m.ID.Name) {
		if m.Sandbox.Creating() {
			m.jobs.Postpone(epoch)
			return
		}
		leads := v.state == lifecycle.Leading && m.wentBack(v) == "" && !m.node.Shutdown.Begun()
		m.jobs.Tick(m.ctx, epoch, releases.History, leads)
	}
}

// Jobs answers [operator.MethodJobs]. It does not wake the service.
func (m *Member) Jobs(ctx context.Context) (report jobs.Report, _ error) {
	ctx, cancel := context.WithTimeout(ctx, status.Timeout)
	defer cancel()
	err := m.WithLead(func(l *Lead) (err error) {
		if _, err := l.CommittedVersion(ctx); err != nil {
			return err
		}
		epoch, known := m.epoch()
		if !known {
			return leader.ErrNotPrimary
		}
		report, err = m.jobs.Report(epoch, l.Store.Releases().History)
		return err
	})
	return report, err
}

// scheduled is a member as a [schedule.Member].
type scheduled struct{ *Member }

func (m scheduled) Awake() bool { return m.awake() }

func (m scheduled) ClockLag(ctx context.Context) time.Duration {
	m.node.WallClock.Ask(ctx)
	return m.node.WallClock.Spread()
}

func (m scheduled) Book() (book jobs.Book, _ error) {
	err := m.WithLead(func(l *Lead) (err error) {
		view := l.Store.Volume.View()
		defer view.Close()
		book, err = jobs.Load(view)
		return err
	})
	return book, err
}

func (m scheduled) WithPrimary(
	ctx context.Context, of id.Release, briefly bool, f func(schedule.Primary, map[string]string) error,
) error {
	if briefly {
		m.step(m.life.EngageBriefly)
	} else {
		m.step(m.life.Engage)
	}
	defer m.step(m.life.Disengage)
	p, err := m.awaitPrimary(ctx)
	if err != nil {
		return err
	}
	releases := m.releases.Load()
	if releases == nil || releases.Current.Number != of || p.Release() != of {
		return errors.New("another release is taking over")
	}
	secrets, err := m.node.Vault.Open(m.ID.Name, releases.Current.Secrets)
	if err != nil {
		return err
	}
	return f(p, secrets)
}
