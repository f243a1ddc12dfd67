package reader

import (
	"errors"
	"testing"

	"github.com/driftwell/driftwell/internal/spec"
)

// allowOutbound leaves the rig's primary without a network.
func (g *rig) allowOutbound() {
	launcher := g.cfg.Launcher
	launcher.Spec.Outbound = true
	g.Switch(launcher)
	g.commit(true)
}

func TestAReadThatCallsOutIsRefusedAndSoonCostsNoMoreReaders(t *testing.T) {
	for how, cost := range map[string]uint64{"by=tcp": 2, "by=udp": 2, "by=tcp&waits=1": 1, "by=udp&waits=1": 1} {
		t.Run(how, func(t *testing.T) {
			g := startSQL(t, spec.ReadersLive)
			g.allowOutbound()
			g.wantRead(count, g.write("/sql", insert), "1")
			starts := g.Stats().Starts

			for _, id := range []string{"1", "2", "3", "4"} {
				g.wantRefusal("/call/"+id+"?"+how, 0, patience)
				g.wantRead(count, 0, "1")
			}
			g.wantEvent(EventFailed, "the outside network")
			if stats := g.Stats(); stats.Starts > starts+cost || stats.Refusals[RefusedCalledOut] != 4 {
				t.Errorf("after %d starts: %+v", starts, stats)
			}
		})
	}
}

func TestACallOutIsStillNamedOnceTheReadersMountIsClosed(t *testing.T) {
	g := startSQL(t, spec.ReadersLive)
	g.allowOutbound()
	g.wantRead(count, g.write("/sql", insert), "1")
	in := g.running()
	g.wantRefusal("/call/1?by=tcp&waits=1", 0, patience)
	eventually(t, "the mount is closed", func() bool { return in.mount.Err() != nil })
	if verdict := in.check(judge(in.mount.Tamperings())); !errors.Is(verdict, ErrCalledOut) {
		t.Errorf("a read that is checked this late is refused because %v", verdict)
	}
}

func TestAnAppThatCallsOutAsItStartsGetsNoReader(t *testing.T) {
	bothKinds(t, func(_ *testing.T, g *rig) {
		g.cfg.Launcher.Spec.Env["START_CALL"] = "tcp"
		g.allowOutbound()
		eventually(g.t, "two readers are stopped", func() bool {
			g.wantRefusal(count, 0, briefly)
			return g.Stats().Failed >= 2
		})
		g.wantEvent(EventFailed, "the outside network")
	})
}
