package e2e_test

import (
	"testing"
)

func TestAReaderShowsNoHalfOfAWriteThatIsAnsweredWithEvents(t *testing.T) {
	s := purseDeploy(t, purseSpec())
	purseStaysWhole(s, func() { s.Expect("200", "london-1", "POST /move?pause=2s&how=events", "") })
}
