package e2e_test

import (
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/faults"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

// The readers are snapshots, which lag far behind the messages, so a read that ignored its client's stream would show.
func TestStreamsKeepTheirPromisesThroughAMoveAndAFailover(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "paris", "rome"))
	service := c.Deploy(rig.Hostile("cached").With(rig.Spec{"consistency": "session"}), "--primary", "london")
	streams := load.DefaultStreams
	streams.Stay = 0
	clients := service.Load(load.Config{Rate: 150, Streams: streams})
	clients.AwaitStreams()
	clients.Writes(50)

	c.Run("move", service.Name, "--primary", "paris")
	clients.Writes(20)
	clients.AwaitStreams()
	// A primary that is cut off goes on running its app, whose messages then show what is rolled back.
	faults.New(service, clients, 1).Alone(faults.Isolate, status.RolePrimary)
	clients.AwaitStreams()
	clients.Writes(50)

	report := clients.Check(check.Options{MinMessages: 500})
	t.Logf("%+v", report.Streams)
	if s := report.Streams; s.Endings["socket closed 1012"] < streams.Sockets || s.Replies == 0 || s.Reads == 0 {
		t.Errorf("every WebSocket should have closed with 1012, and there should be replies and reads: %+v", s)
	}
}
