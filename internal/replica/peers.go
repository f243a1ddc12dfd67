package replica

import (
	"context"
	"errors"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/control/telemetry"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// What hosts ask of each other, besides their groups' messages and an operator's commands.
const (
	methodStage = "replica.stage"

	// A stream begins with a line that names its subject.
	methodCopy  = "replica.copy"
	methodImage = "replica.image"
)

// callTimeout bounds a call that the other node can answer at once.
const callTimeout = status.Timeout

// streamBufferBytes batches the small writes of a tar.
const streamBufferBytes = 256 << 10

var (
	errNotMember  = errors.New("this node holds no part of the service")
	errNoCopy     = errors.New("this node holds no sound copy of the service")
	errNotPrimary = errors.New("this node is not the primary")
)

func (h *Host) handlePeers() {
	handle(h, status.Method, h.report)
	handle(h, operator.MethodLogs, h.localLogs)
	handle(h, operator.MethodPin, h.pinCopies)
	handle(h, operator.MethodDigest, h.digest)
	handle(h, operator.MethodPlan, h.commitRequest)
	handle(h, operator.MethodCommitted, h.committed)
	handle(h, telemetry.DemandMethod, h.hearDemand)
	handle(h, operator.MethodPlacement, h.localPlacement)
	handle(h, operator.MethodRetire, h.commitTombstone)
	handle(h, operator.MethodSurvey, h.surveyRemains)
	handle(h, operator.MethodRecover, h.refound)
	handle(h, operator.MethodRelease, h.acceptRelease)
	handle(h, methodStage, h.stageImage)
	handle(h, operator.MethodHistory, h.committedBook)
	h.Peers.HandleStreamAbout(methodCopy, h.sendCopy)
	h.Peers.HandleStreamAbout(operator.MethodExport, h.sendExport)
	h.Peers.HandleStreamAbout(operator.MethodSnapshot, h.sendSnapshot)
	h.Peers.HandleStreamAbout(methodImage, h.sendImage)
}

func handle[Req, Resp any](h *Host, method string, f func(context.Context, Req) (Resp, error)) {
	peer.HandleJSON(h.Peers, method, func(ctx context.Context, _ id.Node, req Req) (Resp, error) { return f(ctx, req) })
}

func (h *Host) stay(service id.Service) (*stay, error) {
	if m := h.member(service); m != nil {
		if s := m.stay.Load(); s != nil {
			return s, nil
		}
	}
	return nil, errNotMember
}

// hold keeps a service's store and tenure open, even if its member sleeps.
func (h *Host) hold(service id.Service) (release func()) {
	s, err := h.stay(service)
	if err != nil {
		return func() {}
	}
	s.machine.shelf.hold()
	return s.machine.shelf.release
}

// store and tenure return what is good for a few seconds. Longer work needs a hold.
func (h *Host) store(service id.Service) (*store, error) {
	defer h.hold(service)()
	if s, err := h.stay(service); err == nil {
		if store := s.machine.store.Load(); store != nil {
			return store, nil
		}
	}
	return nil, errNoCopy
}

func (h *Host) tenure(service id.Service) (*tenure, error) {
	defer h.hold(service)()
	if s, err := h.stay(service); err == nil {
		if t := s.machine.tenure.Load(); t != nil {
			return t, nil
		}
	}
	return nil, errNotPrimary
}
