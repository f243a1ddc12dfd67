package spec

import (
	"strings"
	"testing"
	"time"
)

func TestAnAppDozesOnlyIfItsSpecSaysSo(t *testing.T) {
	for _, c := range []struct {
		text, mistake string
		after         time.Duration
		dozes         bool
	}{
		{text: "", after: 5 * time.Minute},
		{text: "doze: 5m", after: 5 * time.Minute, dozes: true},
		{text: "doze: 30s", after: 30 * time.Second, dozes: true},
		{text: "sleep: 5m", after: 5 * time.Minute},
		{text: "sleep: never"},
		{text: "instances: {key: host}", after: instancesSleep},
		{text: "doze: 0s", mistake: "0s"},
		{text: "doze: 1m\nsleep: 1h", mistake: "give only one"},
		{text: "doze: 1m\ninstances: {key: host}", mistake: "instances do not doze"},
	} {
		s, err := Parse("spec", []byte("name: a\nimage: a.tar\nport: 80\n"+c.text))
		if (err != nil) != (c.mistake != "") || err != nil && !strings.Contains(err.Error(), c.mistake) {
			t.Errorf("%q: %v", c.text, err)
		} else if s.Sleep != c.after || s.Dozes != c.dozes {
			t.Errorf("%q rests after %v, and dozes: %v", c.text, s.Sleep, s.Dozes)
		}
	}
}
