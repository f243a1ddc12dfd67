package auto

// A logout by GET may change only the app's memory, and may reach the primary by any way. So the primary gives it a
// version of its own, which copies take for a write's. The client's token then outruns its agreements at all of them.

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"

	"github.com/driftwell/driftwell/internal/exchange"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/state/systemfile"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// Amend changes the primary's own files, and returns a committed version that has the change.
type Amend func(ctx context.Context, edit func(head *volume.View) error) (id.Version, error)

// RecordLogout takes over the primary's answer to a read, and returns it with a version that covers any logout.
func (s *Server) RecordLogout(
	ctx context.Context, req *exchange.Request, answer *exchange.Answer, amend Amend,
) (*exchange.Answer, error) {
	if !mayLogOut(answer) || !slices.ContainsFunc(slices.Collect(maps.Keys(req.Header)), exchange.MayNameCaller) {
		return answer, nil
	}
	version, err := amend(ctx, func(head *volume.View) error {
		s.recording.Lock()
		defer s.recording.Unlock()
		return systemfile.Logout.Store(head, rand.Text())
	})
	if err != nil {
		answer.Close()
		return nil, &exchange.Refused{Code: exchange.NoQuorum, Reason: "a logout could not be saved: " + err.Error()}
	}
	answer.Version = max(answer.Version, version)
	return answer, nil
}
