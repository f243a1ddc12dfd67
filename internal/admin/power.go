package admin

import (
	"context"
	"crypto/rand"
	"net/http"

	"github.com/driftwell/driftwell/internal/control/operator"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
)

// powerChange asks for a release that only stops, starts or restarts the app.
type powerChange struct {
	// ID makes the request safe to repeat.
	ID    string        `json:"id"`
	Power release.Power `json:"power"`
}

func changePower(s *Server) func(*http.Request, func(operator.Progress)) (Deployed, error) {
	return func(r *http.Request, progress func(operator.Progress)) (Deployed, error) {
		service, change, err := readyWithBody[powerChange](s, r)
		switch {
		case err != nil:
			return Deployed{}, err
		case !change.Power.IsValid():
			return Deployed{}, errorf(Invalid, "power must be stop, start or restart")
		case id.IsInstance(service.ID.Name) && change.Power != release.Restart:
			return Deployed{}, errWholeService(service.ID.Name)
		}
		rollout := Rollout{ID: change.ID, Unrehearsed: true} // The code is what last served.
		request := release.Request{Reason: string(change.Power), Power: change.Power, Alone: id.IsInstance(service.ID.Name)}
		return s.roll(r.Context(), service, rollout, request, progress)
	}
}

// ChangePower returns once the service's app has stopped, or is healthy again.
func (c *Client) ChangePower(
	ctx context.Context, name string, power release.Power, progress func(operator.Progress),
) (Deployed, error) {
	return c.roll(ctx, name, "/power", powerChange{rand.Text(), power}, progress)
}
