package replica

import (
	"context"
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/replica/primary"
)

// Serve implements [exchange.Server].
func (h *Host) Serve(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	m := h.member(req.Service)
	if m == nil {
		return nil, &exchange.Refused{Code: exchange.NotMember, Reason: "this node holds no part of the service", Members: h.inquiries.LastVoters(req.Service)}
	}
	m.pace.Work()
	defer m.engage()()
	defer h.hold(m.id)()
	return m.serve(ctx, req)
}

// serve answers as the primary or names it. While there is none it holds the
// request, so that the gateway learns of the next one the moment this member does.
func (m *member) serve(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	var expired <-chan time.Time
	var ended *primary.Primary
	for {
		changed := m.changed.Wait()
		s := m.stay.Load()
		if s == nil {
			return nil, &exchange.Refused{Code: exchange.NotMember, Reason: "this node's member is restarting", Members: m.contacts()}
		}
		if s.machine.retired.Load() {
			return nil, &exchange.Refused{Code: exchange.Deleted, Reason: "the service has been deleted"}
		}
		if err := m.outdated(req); err != nil {
			return nil, err
		}
		t := s.machine.tenure.Load()
		if p := t.current(); p != nil && p != ended {
			answer, err := t.serve(ctx, p, req)
			if refused, ok := errors.AsType[*exchange.Refused](err); !ok || refused.Code != exchange.NotPrimary {
				return answer, err
			}
			ended = p
		}
		if req.Nearby {
			return s.serveNearby(ctx, req)
		}

		refusal := s.redirect(req)
		if refusal.Code == exchange.NotPrimary {
			return nil, refusal
		}
		if expired == nil {
			expired = time.After(req.MaxWait)
		}
		select {
		case <-changed:
		case <-expired:
			return nil, refusal
		case <-ctx.Done():
			return nil, refusal
		}
	}
}

func (t *tenure) serve(ctx context.Context, p *primary.Primary, req *exchange.Request) (answer *exchange.Answer, err error) {
	if !req.Write {
		answer, _ = t.readBeside(ctx, p, req) // the primary's own container is the way out of every refusal
	}
	if answer == nil {
		if answer, err = p.Serve(ctx, req); err != nil {
			return nil, err
		}
	}
	h := t.member.host
	answer.ServedBy, answer.Primary, answer.PrimaryNode = h.Site, h.Site, h.Self
	return answer, nil
}

func (s *stay) serveNearby(ctx context.Context, req *exchange.Request) (*exchange.Answer, error) {
	answer, err := s.readCopy(ctx, req)
	if err != nil {
		return nil, err
	}
	leader := s.leader.Load()
	answer.ServedBy, answer.Primary, answer.PrimaryNode = s.member.host.Site, leader.Site, leader.Node
	return answer, nil
}

// redirect says why a member without a primary of its own cannot take req.
func (s *stay) redirect(req *exchange.Request) *exchange.Refused {
	h, status := s.member.host, s.driver.Status()
	refusal := &exchange.Refused{Members: status.Nodes()}
	leader := status.Leader
	if heir := s.heir.Load(); heir != nil && leader == "" && heir.term == status.Term && h.Peers.Alive(heir.node) {
		leader = heir.node // it will have been elected by the time that the request reaches it
	}
	switch {
	case leader == h.Self:
		refusal.Code, refusal.Reason = exchange.Starting, "the primary is starting"
	case leader != "" && leader != req.Unreachable:
		refusal.Code, refusal.Reason, refusal.Primary = exchange.NotPrimary, "the primary is on another node", leader
	case leader != "" && h.Peers.Alive(leader):
		refusal.Code, refusal.Reason = exchange.CanRelay, "the primary cannot be reached from the gateway's node"
	case status.Problem != "":
		refusal.Code, refusal.Reason = exchange.NoQuorum, status.Problem
	default:
		refusal.Code, refusal.Reason = exchange.NoQuorum, "the service has no primary that this site can reach"
	}
	return refusal
}
