package replica

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/state/archive"
	"github.com/driftwell/driftwell/internal/state/transfer"
)

// What hosts ask of each other, besides their groups' messages.
const (
	methodReport    = "replica.report"
	methodLogs      = "replica.logs"
	methodPin       = "replica.pin"
	methodDigest    = "replica.digest"
	methodPlan      = "replica.plan"
	methodCommitted = "replica.committed"
	methodDemand    = "replica.demand"
	methodVitals    = "replica.vitals"
	methodPlacement = "replica.placement"
	methodRetire    = "replica.retire"
	methodSurvey    = "replica.survey"
	methodRecover   = "replica.recover"
	methodRelease   = "replica.release"
	methodStage     = "replica.stage"
	methodBook      = "replica.book"

	// A stream begins with a line that names its subject.
	methodCopy     = "replica.copy"
	methodExport   = "replica.export"
	methodSnapshot = "replica.snapshot"
	methodImage    = "replica.image"
)

// streamBufferBytes batches the small writes of a tar.
const streamBufferBytes = 256 << 10

var (
	errNotMember  = errors.New("this node holds no part of the service")
	errNoCopy     = errors.New("this node holds no sound copy of the service")
	errNotPrimary = errors.New("this node is not the primary")
)

func (h *Host) handlePeers() {
	handle(h, methodReport, h.report)
	handle(h, methodLogs, h.localLogs)
	handle(h, methodPin, h.pinCopies)
	handle(h, methodDigest, h.digest)
	handle(h, methodPlan, h.commitRequest)
	handle(h, methodCommitted, h.committed)
	handle(h, methodDemand, h.hearDemand)
	handle(h, methodVitals, h.vitals)
	handle(h, methodPlacement, h.localPlacement)
	handle(h, methodRetire, h.commitTombstone)
	handle(h, methodSurvey, h.surveyRemains)
	handle(h, methodRecover, h.refound)
	handle(h, methodRelease, h.acceptRelease)
	handle(h, methodStage, h.stageImage)
	handle(h, methodBook, h.committedBook)
	h.handleStream(methodCopy, h.sendCopy)
	h.handleStream(methodExport, h.sendExport)
	h.handleStream(methodSnapshot, h.sendSnapshot)
	h.handleStream(methodImage, h.sendImage)
}

func handle[Req, Resp any](h *Host, method string, f func(context.Context, Req) (Resp, error)) {
	peer.HandleJSON(h.Peers, method, func(ctx context.Context, _ id.Node, req Req) (Resp, error) { return f(ctx, req) })
}

// reply is one node's answer to a call that went to several.
type reply[T any] struct {
	node  id.Node
	value T
	err   error
}

// askAll calls the nodes at once, and returns their replies in the same order.
func askAll[T any](ctx context.Context, h *Host, nodes []id.Node, method string, req any) []reply[T] {
	replies := make([]reply[T], len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() {
			value, err := peer.CallJSON[T](ctx, h.Peers, node, method, req)
			replies[i] = reply[T]{node, value, err}
		})
	}
	calls.Wait()
	return replies
}

func (h *Host) openStream(ctx context.Context, node id.Node, method, subject string) (io.ReadWriteCloser, error) {
	stream, err := h.Peers.Stream(ctx, node, method)
	if err != nil {
		return nil, err
	}
	if _, err := io.WriteString(stream, subject+"\n"); err != nil {
		return nil, errors.Join(err, stream.Close())
	}
	return stream, nil
}

// servedStream is the answering end of a stream, which ends when its handler returns.
type servedStream struct {
	io.Reader
	io.Writer
}

func (servedStream) Close() error { return nil }

func (h *Host) handleStream(method string, f func(ctx context.Context, subject string, stream servedStream) error) {
	h.Peers.HandleStream(method, func(ctx context.Context, _ id.Node, stream io.ReadWriter) error {
		r := bufio.NewReader(stream)
		line, err := r.ReadSlice('\n')
		if err != nil {
			return fmt.Errorf("read a stream's subject: %w", err)
		}
		return f(ctx, strings.TrimSuffix(string(line), "\n"), servedStream{r, stream})
	})
}

func (h *Host) sendCopy(ctx context.Context, subject string, stream servedStream) error {
	service, err := id.ParseService(subject)
	if err != nil {
		return err
	}
	defer h.hold(service)()
	s, err := h.store(service)
	if err != nil {
		return err
	}
	return transfer.Send(ctx, s.volume, stream)
}

func (h *Host) sendExport(ctx context.Context, subject string, stream servedStream) error {
	service, err := id.ParseService(subject)
	if err != nil {
		return err
	}
	defer h.hold(service)()
	t, err := h.tenure(service)
	if err != nil {
		return err
	}
	view, err := t.view(ctx)
	if err != nil {
		return err
	}
	defer view.Close()
	w := bufio.NewWriterSize(stream, streamBufferBytes)
	if err := archive.Export(ctx, view, w); err != nil {
		return err
	}
	return w.Flush()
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
