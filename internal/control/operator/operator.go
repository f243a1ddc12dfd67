// Package operator carries out commands on a service from any node, whether or not
// that holds a part of it. It finds the members by collecting their reports, and asks them; package
// replica answers.
//
// But for a recovery, a change is recorded in the group's log before it takes
// effect, so the group finishes it even if the caller or this node does not. The
// package keeps no state, and its goroutines have ended when a call returns.
package operator

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	// primaryWait is how long an operator's command waits out an election.
	primaryWait = 10 * time.Second
	// ProgressPoll is how often a long command looks at what it is waiting for.
	ProgressPoll = 100 * time.Millisecond
)

// Catalog is the node's mirror of the catalog. Its reads never block.
type Catalog interface {
	status.Catalog
	Nodes() []catalog.Node
}

// Client gives commands from one node. It is safe for concurrent use.
type Client struct {
	Self    id.Node
	Peers   *peer.Mesh
	Catalog Catalog
}

// For returns a client that finds one service by the given record. A mirror may lack that of an instance.
func (cl *Client) For(record catalog.Service) *Client {
	return &Client{Self: cl.Self, Peers: cl.Peers, Catalog: withRecord{cl.Catalog, record}}
}

type withRecord struct {
	Catalog
	record catalog.Service
}

func (c withRecord) Service(name string) (catalog.Service, bool) {
	if name == c.record.ID.Name {
		return c.record, true
	}
	return c.Catalog.Service(name)
}

// Progress says how far a long command has come.
type Progress struct {
	Phase string  `json:"phase"`
	Node  id.Node `json:"node,omitempty"`
	// Done and Total count bytes, and Total is zero where it is not known.
	Done  int64 `json:"done,omitempty"`
	Total int64 `json:"total,omitempty"`
	// Items says that they count instances instead.
	Items bool `json:"items,omitempty"`
}

// AppError reports an app that did not become healthy.
type AppError struct {
	Err error
	// Output is the last that it printed.
	Output []string
}

func (e *AppError) Error() string { return e.Err.Error() }

func (e *AppError) Unwrap() error { return e.Err }

// Status describes the service of that name. It works on any node.
func (cl *Client) Status(ctx context.Context, name string) (status.Service, error) {
	c, err := cl.collect(ctx, name)
	if err != nil {
		return status.Service{}, err
	}
	status := c.Status()
	status.Warnings = append(status.Warnings, c.RoomWarnings(ctx, cl.Peers, cl.Catalog.Nodes())...)
	return status, nil
}

// Retire commits a service's tombstone, after which its group answers nothing. It returns the group's restarts.
func (cl *Client) Retire(ctx context.Context, service id.Service) (catalog.Retired, error) {
	// The name may pass to another incarnation meanwhile, which must not be stopped in its place.
	return askPrimary[catalog.Retired](ctx, cl, service.Name, MethodRetire, func(id.Service) any { return service })
}

func (cl *Client) collect(ctx context.Context, name string) (*status.Reports, error) {
	return status.Collect(ctx, cl.Peers, cl.Catalog, cl.Self, name)
}

// atPrimary calls f with a service's primary, and again until it succeeds or the
// wait is over. f must be safe to repeat.
func (cl *Client) atPrimary(ctx context.Context, name string, f func(c *status.Reports, primary id.Node) error) (*status.Reports, error) {
	for deadline := time.Now().Add(primaryWait); ; {
		c, err := cl.collect(ctx, name)
		if err != nil {
			return nil, err
		}
		primary, err := c.Primary()
		if err == nil {
			err = f(c, primary)
		}
		if isOvertaken(err) {
			return c, ErrOvertaken
		}
		if err == nil || time.Now().After(deadline) || !notify.Sleep(ctx, ProgressPoll) {
			return c, err
		}
	}
}

// askPrimary makes a call to a service's primary, as [Client.atPrimary] would. request is given the service's incarnation.
func askPrimary[Reply any](ctx context.Context, cl *Client, name, method string, request func(id.Service) any) (reply Reply, err error) {
	_, err = cl.atPrimary(ctx, name, func(c *status.Reports, primary id.Node) (err error) {
		reply, err = peer.CallJSON[Reply](ctx, cl.Peers, primary, method, request(c.Record.ID))
		return err
	})
	return reply, err
}

// Meter is a writer that reports the bytes that it is given as the progress of one phase.
type Meter struct {
	Progress
	Report func(Progress)
}

func (m *Meter) Write(p []byte) (int, error) {
	m.Done += int64(len(p))
	m.Report(m.Progress)
	return len(p), nil
}
