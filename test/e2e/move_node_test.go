package e2e_test

import (
	"slices"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/test/rig"
)

func TestAPrimaryMovesToANamedNodeOfItsOwnSite(t *testing.T) {
	t.Parallel()
	topology := rig.Sites(4*time.Millisecond, opsEurope...)
	topology.Sites[0].Nodes = 2
	c := rig.Up(t, topology)
	s := c.Deploy(opsSpec(nil), "--primary", "london")
	first := s.Primary()
	other := map[string]string{"london-1": "london-2", "london-2": "london-1"}[first]
	opsNote(s, "paris-1", "before")

	c.Run("move", s.Name, "--primary", other)
	if now := s.Primary(); now != other {
		t.Fatalf("the primary is at %s, not %s", now, other)
	}
	opsNote(s, "paris-1", "after")
	expectFailure(c, []string{"copy", "remove", s.Name, "--site", other}, "the primary is at "+other)
	c.Run("copy", "remove", s.Name, "--site", first)
	if left := s.AwaitRedundant().Member(id.Node(first)); left.Role == status.RoleBackup {
		t.Errorf("%s still has a copy", first)
	}
	if notes := opsNotes(s, "rome-1"); !slices.Equal(notes, []string{"before", "after"}) {
		t.Errorf("the notes are %q", notes)
	}
}
