package machine

import (
	"testing"
	"testing/fstest"
)

func TestEachInitSystemSaysWhetherItIsStoppingTheMachine(t *testing.T) {
	systemd := fstest.MapFS{"run/systemd/system": {}}
	openRC := func(level string) fstest.MapFS { return fstest.MapFS{"run/openrc/softlevel": {Data: []byte(level)}} }
	for name, c := range map[string]struct {
		root            fstest.MapFS
		program, output string
		want            bool
	}{
		"systemd stops":    {systemd, "systemctl", "stopping\n", true},
		"systemd runs":     {systemd, "systemctl", "degraded\n", false},
		"OpenRC stops":     {root: openRC("shutdown"), want: true},
		"OpenRC runs":      {root: openRC("default")},
		"System V halts":   {nil, "runlevel", "2 0\n", true},
		"System V reboots": {nil, "runlevel", "2 6\n", true},
		"System V runs":    {nil, "runlevel", "N 2\n", false},
		"no level is set":  {nil, "runlevel", "unknown\n", false},
		"there is no init": {},
	} {
		got := isShuttingDown(c.root, func(program string, _ ...string) string {
			return map[string]string{c.program: c.output}[program]
		})
		if got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}
