package member

// This joins a member to package auto, which serves reads under `readers: auto`.

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/primary"
	"github.com/driftwell/driftwell/internal/replica/store"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// relayWait is how long a primary that is starting may hold a read that a copy has passed on.
const relayWait = 500 * time.Millisecond

var errStreamAtPrimary = &exchange.Refused{Code: exchange.Endless, Reason: "the primary answered with a stream"}

func (v *view) hasAutoReaders() bool {
	return v.store != nil && v.store.Releases().Current.Spec.HasAutoReaders()
}

// readCompared is the end of readCopy.
func (v *view) readCompared(ctx context.Context, req *exchange.Request, atLeast id.Version) (*exchange.Answer, error) {
	return v.store.Auto.Serve(ctx, req, atLeast, v.run.askPrimary)
}

// askPrimary passes a read on to the leader's own container.
func (r *run) askPrimary(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	leader := r.driver.Status().Leader
	if leader == "" || leader == r.node.Self || !r.node.Peers.Alive(leader) {
		return nil, errNoReader
	}
	own := *req
	own.Nearby, own.MaxWait, own.Unreachable, own.RelayTo = false, relayWait, "", ""
	own.Header = req.Header.Clone()
	delete(own.Header, string(exchange.AsksIfCopyCanServe))
	answer, err := exchange.Forward(ctx, r.node.Peers, r.node.Spool, leader, &own)
	if err == nil && answer.Stream != nil {
		answer.Close()
		return nil, errStreamAtPrimary
	}
	return answer, err
}

// serveInPrimary gives a request to the primary's own container.
func (v *view) serveInPrimary(
	ctx context.Context, p *primary.Primary, req *exchange.Request, w *waiver,
) (*exchange.Answer, error) {
	if req.Write || !v.hasAutoReaders() {
		return p.ServeWaiving(ctx, req, w.waives)
	}
	amend := func(ctx context.Context, edit func(*volume.View) error) (id.Version, error) {
		err := p.Amend(ctx, edit)
		return v.store.Version(), err
	}
	read := func(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
		answer, err := p.ServeWaiving(ctx, req, w.waives)
		if err != nil {
			return nil, err
		}
		return v.store.Auto.RecordLogout(ctx, req, answer, amend)
	}
	if exchange.AsksIfCopyCanServe.In(req.Header) && !exchange.SkipsReader.In(req.Header) {
		return v.store.Auto.Watch(ctx, req, read)
	}
	return read(ctx, req)
}

// describeRoutes adds what the copy has learned. Its reader's own counts include the reads that were only compared.
func describeRoutes(s *store.Store, r *status.Report) {
	routes, near := s.Auto.Routes()
	r.Reader.Served = near
	if r.Role == status.RolePrimary {
		r.Reader.Refused, r.Reader.Refusals = 0, nil
	}
	for _, route := range routes {
		r.Routes = append(r.Routes, status.Route(route))
	}
}
