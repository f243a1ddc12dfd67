package reconcile

import "testing"

func TestAServiceThatIsDownGoesWithoutAPermitOnceItHasTriedElsewhere(t *testing.T) {
	isDown := true
	p := permits{cfg: &Config{IsDown: func() bool { return isDown }}}
	if p.waive("b") || p.waive("c") {
		t.Error("it took a crowded link before it had tried the others")
	}
	if _, crowded := p.need(); len(crowded) != 2 || !p.waive("b") {
		t.Errorf("it still waits, having tried %v", crowded)
	}
	if isDown = false; p.waive("b") {
		t.Error("a service that takes writes went without a permit")
	}
}
