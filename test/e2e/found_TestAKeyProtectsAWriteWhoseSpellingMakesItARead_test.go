package e2e_test

import (
	"testing"

	"github.com/driftwell/driftwell/test/rig"
)

// open.md: routes match case and a final slash exactly, and many apps do not.
func TestAKeyProtectsAWriteWhoseSpellingMakesItARead(t *testing.T) {
	t.Parallel()
	c := rig.Up(t, threeSites())
	s := c.Deploy(tillSpec().With(rig.Spec{"writes": []any{"GET /order"}}), "--primary", "london")
	for name, path := range map[string]string{"control": "/order", "slash": "/order/", "capitals": "/Order"} {
		for range 2 {
			s.Expect("200", "paris-1", "GET "+path+"?name="+name, "", "Idempotency-Key", name)
		}
		if count := tillCount(s, "paris-1", name); count != 1 {
			t.Errorf("GET %s, sent twice with one key, ran %d times", path, count)
		}
	}
}
