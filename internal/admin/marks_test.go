package admin

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/event"
	"github.com/driftwell/driftwell/internal/id"
)

func TestAnElectionIsAFailoverOnlyIfNobodyAskedForIt(t *testing.T) {
	at := func(second int64, node id.Node, kind, message string) event.Event {
		return event.Event{Time: time.Unix(second, 0), Node: node, Kind: kind, Message: message}
	}
	var kinds []string
	for _, m := range marksOf([]event.Event{
		at(0, "a", "elected", "a leads in term 1"), at(5, "a", "deployed", ""),
		at(100, "b", "elected", "b leads in term 2"+group.ByHandover), // The last leader's events are gone.
		at(200, "b", "handover", "b hands over to c"), at(201, "c", "elected", "c leads in term 3"),
		at(203, "a", "elected", "a leads in term 4"),
	}) {
		kinds = append(kinds, m.Kind)
	}
	if want := []string{"deploy", "move", "move", "failover"}; !slices.Equal(kinds, want) {
		t.Errorf("the marks are %v, want %v", kinds, want)
	}
}
