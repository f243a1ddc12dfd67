package operator

// Each release holds its spec twice, so a history can be several times as large as a message between nodes.

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// historyPageBytes ends a page. It leaves room for the release that passes it.
const historyPageBytes = peer.MaxMessageBytes / 2

var errHistoryChanged = errors.New("the release history changed while it was being read")

// HistoryRequest asks for a page of a history.
type HistoryRequest struct {
	Service id.Service
	// Skip counts the releases on earlier pages.
	Skip int
}

// HistoryPage is a HistoryReply with some of the releases.
type HistoryPage struct {
	HistoryReply
	// Revision is [release.Revision].
	Revision uint64
	More     bool
}

// Page returns the one that follows so many releases.
func (h HistoryReply) Page(revision uint64, skip int) (HistoryPage, error) {
	rest := h.History[min(max(skip, 0), len(h.History)):]
	count := 0
	for size := 0; count < len(rest) && size < historyPageBytes; count++ {
		encoded, err := json.Marshal(rest[count])
		if err != nil {
			return HistoryPage{}, err
		}
		size += len(encoded)
	}
	h.History = rest[:count]
	return HistoryPage{h, revision, count < len(rest)}, nil
}

// joinPages reads the pages of one history.
func joinPages(read func(skip int) (HistoryPage, error)) (HistoryReply, error) {
	whole, err := read(0)
	for page := whole; err == nil && page.More; whole.History = append(whole.History, page.History...) {
		if page, err = read(len(whole.History)); err == nil && page.Revision != whole.Revision {
			err = errHistoryChanged
		}
	}
	if err != nil {
		return HistoryReply{}, err
	}
	return whole.HistoryReply, nil
}

func (cl *Client) historyAt(ctx context.Context, primary id.Node, service id.Service) (HistoryReply, error) {
	for {
		reply, err := joinPages(func(skip int) (HistoryPage, error) {
			return peer.CallJSON[HistoryPage](ctx, cl.Peers, primary, MethodHistoryPage, HistoryRequest{service, skip})
		})
		if !errors.Is(err, errHistoryChanged) {
			return reply, err
		}
	}
}

// history also returns the incarnation that has answered.
func (cl *Client) history(ctx context.Context, name string) (reply HistoryReply, of id.Service, err error) {
	_, err = cl.atPrimary(ctx, name, func(c *status.Reports, primary id.Node) (err error) {
		of = c.Record.ID
		reply, err = cl.historyAt(ctx, primary, of)
		return err
	})
	return reply, of, err
}

// Releases returns a service's committed history.
func (cl *Client) Releases(ctx context.Context, name string) (release.History, error) {
	reply, _, err := cl.history(ctx, name)
	return reply.History, err
}
