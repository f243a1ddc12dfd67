package limp

import (
	"testing"
	"time"
)

func healthAfter(j *Judge, span time.Duration, second Second) Health {
	for range span / time.Second {
		j.Observe(0, second)
	}
	return j.Health(0)
}

func TestTheForecastIsWhatAMachineWouldLoseIfItWereBusy(t *testing.T) {
	for name, c := range map[string]struct{ asked, stolen, want float64 }{
		"idle on a crowded host":   {0.06, 0.03, 0.17},
		"busy on a crowded host":   {0.6, 0.17, 0.17},
		"busy on a calm host":      {0.6, 0.03, 0},
		"too idle to tell":         {0.002, 0.001, 0},
		"without a kernel's count": {0, 0, 0},
	} {
		var j Judge
		got := healthAfter(&j, 10*time.Minute, Second{Asked: c.asked, Stolen: c.stolen})
		if got != (Health{Forecast: c.want}) {
			t.Errorf("%s: the health is %+v, want only a forecast of %v", name, got, c.want)
		}
	}
}

func TestTheForecastOutlastsALullButNotARecovery(t *testing.T) {
	var j Judge
	healthAfter(&j, 5*time.Minute, Second{Asked: 0.5, Stolen: 0.3})
	if h := healthAfter(&j, time.Minute, Second{Asked: 0.2}); h.Risk() < 0.1 {
		t.Errorf("after a calm minute the health is %+v", h)
	}
	if h := healthAfter(&j, 3*time.Minute, Second{Asked: 0.2}); h != (Health{}) {
		t.Errorf("after four calm minutes the health is %+v", h)
	}
}
