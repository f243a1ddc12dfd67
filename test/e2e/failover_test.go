package e2e_test

import (
	"context"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/test/check"
	"github.com/driftwell/driftwell/test/load"
	"github.com/driftwell/driftwell/test/rig"
)

func TestBookingsSurviveTheLossOfThePrimary(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, rig.Sites(20*time.Millisecond, "london", "newyork", "tokyo"))
	service := c.Deploy(rig.Quaystall())
	clients := service.Load(load.Config{Rate: 500})

	type fault func(ctx context.Context, node string) error
	for _, f := range []struct {
		name         string
		strike, mend fault
	}{
		{"kill", c.Kill, c.Start},
		{"power-off", c.PowerOff, c.Start},
		{"isolate", func(ctx context.Context, node string) error { return c.Isolate(ctx, node, false) },
			func(ctx context.Context, _ string) error { return c.Heal(ctx) }},
	} {
		clients.Writes(100)
		old := service.Primary()
		clients.Notef("%s %s", f.name, old)
		c.Must(f.strike(t.Context(), old))
		clients.Writes(200)
		c.Must(f.mend(t.Context(), old))
		service.Await("another primary", func(s status.Service) bool { return s.Redundant && string(s.Primary.Node) != old })
	}
	clients.Writes(100)
	t.Log(clients.Check(check.Options{}).Summary)
	service.Verify()
}
