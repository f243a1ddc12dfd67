package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/replica/release"
)

// ErrUnsettled means that a deploy could not be seen to its end from this node.
// The same request may be made again, at any node.
var ErrUnsettled = errors.New("the deploy has not ended")

// Deployed is how a request for a release ended well.
type Deployed struct {
	// Number is the release that grants the request, in Book.
	Number id.Release
	Book   release.Book
	// Unchanged means that it was serving before the request was made.
	Unchanged bool
}

type releaseRequest struct {
	Service id.Service
	release.Request
	// ImageAt is a node that has the image, if it is new.
	ImageAt id.Node
}

type releaseReply struct {
	Number    id.Release
	Unchanged bool
	Refusal   release.Refusal
}

type bookReply struct {
	Book release.Book
	// Phase is that of the pending release.
	Phase string
}

// Deploy records a request for a release in the service's log, and waits until it
// has ended. A new image must be in this node's store. The error is a
// [release.Refusal] if nothing was done, and an [*AppError] if the release failed.
// Once recorded, the deploy goes on even if the caller or this node does not.
func (h *Host) Deploy(ctx context.Context, name string, request release.Request, progress func(Progress)) (Deployed, error) {
	if request.Code != nil {
		progress(Progress{Phase: phaseStaging})
	}
	var accepted releaseReply
	_, err := h.atPrimary(ctx, name, func(c *census, primary id.Node) (err error) {
		accepted, err = peer.CallJSON[releaseReply](ctx, h.Peers, primary, methodRelease, releaseRequest{c.record.ID, request, h.Self})
		return err
	})
	if err != nil {
		return Deployed{}, fmt.Errorf("%w: %w; `driftwell releases %s` shows whether it was recorded", ErrUnsettled, err, name)
	} else if accepted.Refusal != "" {
		return Deployed{}, accepted.Refusal
	}
	for {
		now, err := h.askBook(ctx, name)
		if err != nil {
			return Deployed{}, fmt.Errorf("%w: %w; release %d is recorded, and `driftwell releases %s` will show how it ends", ErrUnsettled, err, accepted.Number, name)
		}
		switch r, _ := now.Book.Find(accepted.Number); {
		case r.State == release.Failed:
			return Deployed{}, &AppError{
				Err: fmt.Errorf("release %d failed, and release %d goes on serving: %s", r.Number, now.Book.Current().Number, r.Failure), Output: r.Output,
			}
		case r.State != release.Pending:
			return Deployed{Number: accepted.Number, Book: now.Book, Unchanged: accepted.Unchanged}, nil
		case now.Phase != "":
			progress(Progress{Phase: now.Phase})
		}
		if !sleep(ctx, progressPoll) {
			return Deployed{}, context.Cause(ctx)
		}
	}
}

// Releases returns a service's committed book.
func (h *Host) Releases(ctx context.Context, name string) (release.Book, error) {
	reply, err := h.askBook(ctx, name)
	return reply.Book, err
}

func (h *Host) askBook(ctx context.Context, name string) (reply bookReply, err error) {
	_, err = h.atPrimary(ctx, name, func(c *census, primary id.Node) (err error) {
		reply, err = peer.CallJSON[bookReply](ctx, h.Peers, primary, methodBook, c.record.ID)
		return err
	})
	return reply, err
}

func (h *Host) acceptRelease(_ context.Context, r releaseRequest) (releaseReply, error) {
	t, err := h.tenure(r.Service)
	if err != nil {
		return releaseReply{}, err
	}
	granted, err := t.releaser.accept(r.Request, r.ImageAt)
	if refusal, ok := errors.AsType[release.Refusal](err); ok {
		return releaseReply{Refusal: refusal}, nil
	}
	return releaseReply{Number: granted.Number, Unchanged: granted.State == release.Current && granted.Request != r.ID}, err
}

func (h *Host) committedBook(ctx context.Context, service id.Service) (reply bookReply, err error) {
	t, err := h.tenure(service)
	if err != nil {
		return reply, err
	}
	reply.Book = t.releaser.book()
	if phase := t.releaser.phase.Load(); phase != nil {
		reply.Phase = *phase
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	return reply, t.Confirm(ctx)
}
