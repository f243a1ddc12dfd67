package primary

import (
	"testing"

	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestAnInheritedUnquietVersionIsReportedQuietOnce(t *testing.T) {
	testkit.Bubble(t, func(t *testing.T) {
		r := newRig(t)
		r.primary.Stop()
		cfg := r.primary.cfg
		cfg.Unquiet = true
		p, err := Start(cfg)
		if err != nil {
			t.Fatal(err)
		}
		defer p.Stop()
		r.primary = p
		r.holdCommits()
		r.get().outcome()
		r.get().outcome()
		r.mu.Lock()
		defer r.mu.Unlock()
		if len(r.proposed) != 1 {
			t.Fatalf("two reads made %d entries", len(r.proposed))
		}
		if e, err := entry.Decode(r.proposed[0]); err != nil || e.Kind != entry.Report || !e.Moment.Quiet {
			t.Errorf("got %+v, %v", e, err)
		}
	})
}
