package e2e_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/driftwell/driftwell/test/rig"
)

func TestManyFileLocksDoNotEndAService(t *testing.T) {
	c := rig.Up(t, rig.Sites(4*time.Millisecond, stateSites()...))
	s := c.Deploy(stateFiler().With(rig.Spec{"readers": "live"}), "--primary", "london")
	s.Expect("200", "paris-1", "PUT /files/a", "saved")
	s.Expect("200", "paris-1", "POST /locks?files=200", "") // a report of 400 KiB
	t.Log("the request for more locks got ", s.Send("paris-1", "POST /locks?files=300", "").Outcome())
	var last rig.Answer
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(time.Second) {
		if last = s.Send("paris-1", "PUT /files/b", "more"); last.Status == 200 {
			stateExpectFile(t, s, "afterwards", "a", "saved")
			return
		}
	}
	t.Errorf("20 s later a write still gets %s", last.Outcome())
	for _, command := range [][]string{{"backup", s.Name, filepath.Join(t.TempDir(), "backup")}, {"recover", s.Name, "--yes"}, {"status", s.Name}} {
		out, err := c.Try(command...)
		t.Logf("%s: %s%v", command[0], out, err)
	}
}
