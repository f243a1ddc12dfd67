package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/driver"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/replica/follow"
	"github.com/driftwell/driftwell/internal/state/archive"
	"github.com/driftwell/driftwell/internal/state/volume"
)

const (
	// stallTimeout is how long a deploy goes on without any progress towards full redundancy.
	stallTimeout = time.Minute
	lastLogLines = 20
)

// Founding is what a new service begins with.
type Founding struct {
	// First asks for its first release.
	First release.Request
	// State, if set, is a tar archive of its files.
	State io.Reader
	// Restored says that State goes on with the ledger of a snapshot.
	Restored bool
}

// Create founds a service's group on this node. It returns when the app is healthy and the group has full
// redundancy. After an error the caller deletes the record, which erases the rest.
func (h *Host) Create(ctx context.Context, record catalog.Service, founding Founding, progress func(operator.Progress)) error {
	m, err := h.found(record.ID.Name, func() (*member, error) {
		m := newMember(h, record)
		if err := m.createVolume(ctx, founding); err != nil {
			return nil, errors.Join(err, os.RemoveAll(m.dir()))
		}
		return m, nil
	})
	if err != nil {
		return err
	}
	progress(operator.Progress{Phase: "starting the app", Node: h.Self})
	if err := m.awaitHealthy(ctx); err != nil {
		return err
	}
	return m.awaitRedundant(ctx, progress)
}

// found starts a new group on the volume that prepare leaves on disk. Until then
// the Host keeps away from all files of that name.
func (h *Host) found(name string, prepare func() (*member, error)) (*member, error) {
	h.mu.Lock()
	busy := h.founding[name]
	h.founding[name] = true
	h.mu.Unlock()
	if busy {
		return nil, fmt.Errorf("%s is already being deployed or recovered on this node", name)
	}
	m, err := prepare()

	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.founding, name)
	h.justFounded = append(h.justFounded, name)
	defer h.founded.Broadcast()
	if err != nil {
		return nil, err
	}
	m.use(1)
	if h.start(m, true) == nil {
		return nil, errShutdown
	}
	return m, nil
}

func (m *member) createVolume(ctx context.Context, founding Founding) (err error) {
	img, err := m.host.Images.Get(founding.First.Code.ImageDigest)
	if err != nil {
		return err
	}
	if err := m.makeDir(); err != nil {
		return err
	}
	v, err := volume.Create(disk.OS{}, m.volumeDir(), m.volumeOptions())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, v.Close()) }()
	head, err := v.Head()
	if err != nil {
		return err
	}
	if err := archive.Furnish(ctx, head, archive.Furniture{
		Stream: founding.State, ImageRoot: img.Root, State: m.spec().State, Scratch: m.spec().Scratch,
		UID: uint32(img.User.UID), GID: uint32(img.User.GID), Now: time.Now().UnixNano(),
	}); err != nil {
		return fmt.Errorf("prepare the state directory: %w", err)
	}
	if founding.Restored {
		if err := restoreLedger(ctx, head, founding.State, m.spec().Limits.LedgerBytes); err != nil {
			return err
		}
	}
	if err := release.Found(founding.First, time.Now()).Store(head); err != nil {
		return err
	}
	cut, err := head.Seal()
	if err != nil {
		return err
	}
	if cut != nil {
		cut.Release()
	}
	return follow.Found(v, driver.FoundingMark())
}

// awaitHealthy gives a new app one chance.
func (m *member) awaitHealthy(ctx context.Context) error {
	for deadline := time.Now().Add(m.spec().Limits.StartTimeout + stallTimeout); time.Now().Before(deadline); {
		if failure := m.failure.Load(); failure != nil {
			return *failure
		}
		m.use(1)
		if t, err := m.host.tenure(m.id); err == nil {
			if p := t.current(); p != nil {
				if stats := p.Stats(); stats.AppError != nil {
					return m.appError(stats.AppError)
				} else if stats.Healthy {
					return nil
				}
			}
		}
		if !notify.Sleep(ctx, operator.ProgressPoll/10) {
			return context.Cause(ctx)
		}
	}
	return m.appError(errors.New("the app could not be started"))
}

func (m *member) appError(err error) error {
	return &operator.AppError{Err: err, Output: m.output.Tail(lastLogLines)}
}

func (m *member) awaitRedundant(ctx context.Context, progress func(operator.Progress)) error {
	last, deadline := map[operator.Progress]bool{}, time.Now().Add(stallTimeout)
	for {
		m.use(1)
		c, err := status.Collect(ctx, m.host.Peers, m.host.Catalog, m.host.Self, m.id.Name)
		if err != nil {
			return err
		}
		service, serving := c.Status(), c.Reports[c.Best].Serving
		if service.Redundant && serving && len(c.Record.Members) >= m.spec().Voters() {
			return nil
		}
		now := map[operator.Progress]bool{}
		for _, member := range service.Members {
			if member.Role == status.RoleCopying {
				now[operator.Progress{Phase: "copying", Node: member.Node, Done: member.CopiedBytes, Total: member.TotalBytes}] = true
			}
		}
		for p := range now {
			if !last[p] {
				progress(p)
				deadline = time.Now().Add(stallTimeout)
			}
		}
		last = now
		if time.Now().After(deadline) {
			if !serving {
				return m.appError(errors.New(service.Problem))
			}
			return fmt.Errorf("the service did not reach full redundancy (are %d sites up, with disk to spare?): %s", m.spec().Voters(), service.Problem)
		}
		if !notify.Sleep(ctx, operator.ProgressPoll) {
			return context.Cause(ctx)
		}
	}
}
