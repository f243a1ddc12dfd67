package e2e_test

import (
	"testing"
)

func TestAReaderShowsNoHalfOfAWriteWhoseConnectionTheAppDropped(t *testing.T) {
	s := purseDeploy(t, purseSpec())
	purseStaysWhole(s, func() {
		if answer := s.Send("london-1", "POST /move?pause=2s&how=dropping", ""); answer.Status != 409 {
			t.Errorf("the dropped write got %s", answer.Outcome())
		}
	})
}
