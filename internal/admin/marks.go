package admin

import (
	"context"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/control/requestlog"
	"github.com/driftwell/driftwell/internal/event"
)

const (
	// maxMarkEvents is more than a day's events of all but a service in constant trouble.
	maxMarkEvents = 1000
	// handoverTime is how near a handover and its election are, by two nodes' clocks.
	handoverTime = 10 * time.Second
)

// Mark is a moment in a service's history that clients may have felt.
type Mark struct {
	Time time.Time `json:"time"`
	// Kind is deploy, move, failover or restart.
	Kind    string `json:"kind"`
	Message string `json:"message"`
}

func (s requestLogs) eventsOfMarks(ctx context.Context, owner requestlog.Owner) (own []event.Event) {
	query := eventsQuery{Service: owner.Service, Limit: maxMarkEvents, Tenant: owner.Tenant}
	ofNodes := askAll[[]event.Event](ctx, s.Server, peerTimeout, methodEvents, query)
	for _, e := range event.Merge(maxMarkEvents, ofNodes...) {
		if e.Service == owner.Service { // and not one of its instances
			own = append(own, e)
		}
	}
	return own
}

// marksOf picks out the events that make a mark.
func marksOf(events []event.Event) []Mark {
	kinds := map[string]string{"deployed": "deploy", "released": "deploy", "primary-restarted": "restart"}
	marks := []Mark{}
	for _, e := range events {
		kind := kinds[e.Kind]
		if e.Kind == "elected" {
			kind = kindOfElection(e, events)
		}
		if kind != "" {
			marks = append(marks, Mark{e.Time, kind, e.Message})
		}
	}
	return marks
}

// kindOfElection is empty for that of a first deploy. The node that handed over may be down or retired, so its event
// is needed only where the winner's does not say, as in 0.4.0.
func kindOfElection(election event.Event, events []event.Event) string {
	if strings.HasSuffix(election.Message, group.ByHandover) {
		return "move"
	}
	for _, e := range events {
		isToWinner := e.Kind == "handover" && strings.HasSuffix(e.Message, " to "+string(election.Node))
		switch {
		case isToWinner && e.Time.Sub(election.Time).Abs() < handoverTime:
			return "move"
		case e.Kind == "deployed" && e.Node == election.Node && e.Time.After(election.Time):
			return ""
		}
	}
	return "failover"
}
