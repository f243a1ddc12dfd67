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
	ID     string         `json:"id"`
	Power  release.Power  `json:"power"`
	Layers release.Layers `json:"layers,omitzero"`
}

func changePower(s *Server) func(*http.Request, func(operator.Progress)) (Deployed, error) {
	return func(r *http.Request, progress func(operator.Progress)) (Deployed, error) {
		service, change, err := readyWithBody[powerChange](s, r)
		switch {
		case err != nil:
			return Deployed{}, err
		case !change.Power.IsValid():
			return Deployed{}, errorf(Invalid, "power must be stop, start or restart")
		case change.Layers != release.Layers{} && change.Power != release.Restart:
			return Deployed{}, errorf(Invalid, "only a restart can change a service's layers")
		case id.IsInstance(service.ID.Name) && change.Power != release.Restart:
			return Deployed{}, errWholeService(service.ID.Name)
		}
		rollout := Rollout{ID: change.ID, Unrehearsed: true} // The code is what last served.
		request := release.Request{Reason: string(change.Power), Power: change.Power, Alone: id.IsInstance(service.ID.Name)}
		if service.Spec.Layered { // Any other begins afresh at each start, and has no old layers.
			request.Layers = change.Layers
		}
		return s.roll(r.Context(), service, rollout, request, progress)
	}
}

// ChangePower returns once the service's app has stopped, or is healthy again.
func (c *Client) ChangePower(
	ctx context.Context, name string, power release.Power, progress func(operator.Progress),
) (Deployed, error) {
	return c.roll(ctx, name, "/power", powerChange{ID: rand.Text(), Power: power}, progress)
}

// Restart is [Client.ChangePower] for a restart that also changes the service's layers.
func (c *Client) Restart(
	ctx context.Context, name string, layers release.Layers, progress func(operator.Progress),
) (Deployed, error) {
	return c.roll(ctx, name, "/power", powerChange{rand.Text(), release.Restart, layers}, progress)
}
