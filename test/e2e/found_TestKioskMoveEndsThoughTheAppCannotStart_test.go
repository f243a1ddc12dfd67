package e2e_test

import (
	"context"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

// Whether the app starts at its new site or not, the command must say so.
func TestKioskMoveEndsThoughTheAppCannotStart(t *testing.T) {
	c := rig.Up(t, threeSites())
	s := c.Deploy(kioskSpec("kiosk").With(rig.Spec{"limits": rig.Spec{"start_timeout": "5s"}}), "--primary", "london")
	s.Expect("200", "london-1", "POST /sabotage", "")
	ctx, cancel := context.WithTimeout(t.Context(), 60*time.Second)
	defer cancel()
	if out, _ := c.Command(ctx, "move", s.Name, "--primary", "paris").CombinedOutput(); ctx.Err() != nil {
		t.Errorf("move has not ended after 60 s, and has said only:\n%.200s", out)
	}
}
