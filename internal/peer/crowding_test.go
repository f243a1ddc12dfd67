package peer

import (
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/devcluster/relay"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/pki"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestOnlyAFullLinkMakesUpForLostPongs(t *testing.T) {
	const forLong = int(stalledAfter/(100*time.Millisecond)) + beatsUntilDown - 2
	for name, link := range map[string]struct {
		arrived, delivered, pingsHeldUp, pingsComing bool
		wantBeats                                    int
	}{
		"the peer fills it":    {arrived: true, wantBeats: forLong},
		"this node fills it":   {delivered: true, pingsHeldUp: true, wantBeats: forLong},
		"the peer is dead":     {pingsHeldUp: true, wantBeats: beatsUntilDown},
		"the peer is frozen":   {delivered: true, wantBeats: beatsUntilDown},
		"the peer cannot hear": {arrived: true, pingsComing: true, pingsHeldUp: true, wantBeats: beatsUntilDown},
	} {
		testkit.Bubble(t, func(t *testing.T) {
			r := &remote{mesh: &Mesh{downAfter: 600 * time.Millisecond}}
			p := &heartbeats{session: &session{remote: r}, start: time.Now()}
			p.crowding = crowding{
				progress:       func() (bool, bool) { return link.arrived, link.delivered },
				arePingsHeldUp: func() bool { return link.pingsHeldUp },
				arePingsComing: func() bool { return link.pingsComing },
			}
			p.beatsLeft.Store(beatsUntilDown)
			p.pongedAt.Store(1)
			beats := -1
			for left := int64(0); left >= 0; beats++ {
				time.Sleep(p.interval())
				p.heedCrowding()
				left = p.spendBeat(p.interval())
			}
			if beats < link.wantBeats || beats > link.wantBeats+link.wantBeats/10 {
				t.Errorf("%s, and it lasted %d beats without a pong, want %d", name, beats, link.wantBeats)
			}
		})
	}
}

// startOverPackets returns two meshes whose own TCP crosses a long link, which drops what its queue cannot hold.
func startOverPackets(t *testing.T) (a, b *Mesh, network *relay.Network) {
	hosts := []relay.Host{
		{Name: "a", Site: "a", IP: netip.MustParseAddr("127.2.0.1")},
		{Name: "b", Site: "b", IP: netip.MustParseAddr("127.2.0.2")},
	}
	oneWay := func(string, string) time.Duration { return 200 * time.Millisecond }
	network = testkit.Must(relay.New(relay.Config{Hosts: hosts, Delay: oneWay, Mbit: 1000}))
	t.Cleanup(network.Close)
	authority, listeners := testkit.Must(pki.NewAuthority()), map[string]netip.AddrPort{}
	start := func(h relay.Host) *Mesh {
		m := testkit.Must(New(Config{
			Credentials: testkit.Must(authority.Issue(pki.Node, h.Name)), DownAfter: 1500 * time.Millisecond,
			Listen: net.JoinHostPort(h.IP.String(), "0"), SourceIP: h.IP.String(),
		}))
		t.Cleanup(func() { _ = m.Close() })
		listeners[h.Name] = netip.MustParseAddrPort(m.Addr())
		return m
	}
	a, b = start(hosts[0]), start(hosts[1])
	routed := testkit.Must(network.Route(listeners))
	a.SetPeers(map[id.Node]string{"b": routed["b"].String()})
	b.SetPeers(map[id.Node]string{"a": routed["a"].String()})
	testkit.Await(t, "the nodes meet", func() bool { return a.Alive("b") && b.Alive("a") })
	return a, b, network
}

func TestMessagesThatOverrunALinkTakeNeitherEndDown(t *testing.T) {
	t.Parallel()
	a, b, network := startOverPackets(t)
	var awaited atomic.Int64
	var isOpen atomic.Bool
	b.OnMessage(func(_ id.Node, topic string, _ []byte) {
		isOpen.Store(true)
		if topic == "log" {
			awaited.Add(-1)
		}
	})
	// Until their connection is made, messages that wait for long are dropped.
	testkit.Await(t, "a message arrives", func() bool { a.Send("b", "probe", nil); return isOpen.Load() })
	filled := false
	flood := func(mib int64) {
		const perMiB = 16
		for range awaited.Add(mib * perMiB) {
			a.Send("b", "log", make([]byte, 1<<20/perMiB))
		}
		testkit.Polling{Every: 10 * time.Millisecond, For: 3 * time.Minute}.Await(t, "the messages arrive", func() bool {
			if ofA, ofB := a.Stats()[0], b.Stats()[0]; ofA.Downs+ofB.Downs > 0 {
				t.Fatalf("with %d messages to come, a has %+v, and b has %+v", awaited.Load(), ofA, ofB)
			}
			filled = filled || a.Fills("b")
			return awaited.Load() == 0
		})
	}
	flood(4) // TCP then expects more of the link than it is about to get.
	network.Impair([]string{"a"}, []string{"b"}, relay.Impairment{Mbit: 4})
	filled = false
	flood(4)
	if !filled || b.Fills("a") {
		t.Errorf("the sender fills the link: %t, and the receiver: %t", filled, b.Fills("a"))
	}

	a.Send("b", "log", make([]byte, MaxMessageBytes))
	network.Cut([]string{"b"}, []string{"a"})
	testkit.Await(t, "both notice a cut in one direction", func() bool { return !a.Alive("b") && !b.Alive("a") })
}
