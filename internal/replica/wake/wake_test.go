package wake

import (
	"testing"
	"time"
)

func TestAMemberSleepsOnlyAfterItsTimeWithoutUse(t *testing.T) {
	const after = time.Minute
	var w State
	now := time.Now()
	sleepsAfter := func(d time.Duration) bool { now = now.Add(d); return w.Doze(now, after) }
	if !w.Use(1) || w.Use(1) {
		t.Error("only the first use ends a sleep")
	}
	if sleepsAfter(time.Hour) || sleepsAfter(after/2) {
		t.Error("it slept too soon after a use")
	}
	w.Engage()
	if sleepsAfter(time.Hour) {
		t.Error("it slept during a request")
	}
	w.Disengage()
	if w.Doze(now.Add(time.Hour), 0) {
		t.Error("it slept, though its spec says never")
	}
	if !sleepsAfter(after) || w.Busyness() != 0 || !w.Use(1) {
		t.Error("it did not sleep, and then wake")
	}
}
