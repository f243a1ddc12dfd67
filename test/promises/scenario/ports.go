package scenario

import (
	"io"
	"strings"
	"syscall"
	"time"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	repliesInOrder = Promise{"each reply on a connection is whole, and is that to the last line", 151}
	noCleanEnd     = Promise{"an interrupted connection never seems to end cleanly", 151}
)

func portScenarios() []Scenario {
	service := func(hold, syncs string) Service {
		port := map[string]any{"name": "lines", "port": 9090, "expose": "tcp", "public": 29090, "hold": hold}
		return Service{F: 1, Level: record.Session, Readers: "live", Locks: true,
			Env: map[string]string{"LINES": "9090", "SYNC": syncs}, More: map[string]any{"ports": []any{port}}}
	}
	syncing := service("sync", strings.Join(chain.SyncMeans, " "))
	return []Scenario{{
		Name: "storm-port", About: "every fault, with writes and reads on a TCP port with hold: output",
		Nodes: 4, Service: service("output", ""), Play: stormOfPort,
	}, {
		Name: "storm-sync", About: "the same with hold: sync, and an app that syncs by each means in turn",
		Nodes: 4, Service: syncing, Play: stormOfPort,
	}, {
		Name: "sync-isolated", About: "primaries with hold: sync are cut off, with clients at their own ports",
		Nodes: 3, Service: syncing, Play: func(s *Stage) { isolatePorts(s, chain.SyncMeans) },
	}, {
		Name: "sync-omitted", About: "the same with an app that never syncs, which the check must notice",
		Nodes: 3, Service: service("sync", ""), Play: func(s *Stage) { isolatePorts(s, []string{"", ""}) },
		MustBreak: []int{1, 3},
	}}
}

// isolatePorts gives each means of syncing a release of its own, so that no other can do its waiting for it.
func isolatePorts(s *Stage, means []string) {
	for _, how := range means {
		s.Service.Env = map[string]string{"LINES": "9090", "SYNC": how}
		s.Must(s.Deploy())
		status := s.Members()
		var stops []func()
		for _, address := range status.Ports[0].Addresses {
			stops = append(stops, s.Play(3, 100*ms, load.Dialer([]string{address}, record.Eventual)))
		}
		s.Wait(time.Second)
		s.Isolate([]string{status.Primary.Node})
		s.GoesOn(status.Primary.Node)
		s.Recover()
		for _, stop := range stops {
			stop()
		}
	}
	s.judgeConnections()
}

func stormOfPort(s *Stage) {
	s.Murmur()
	stop := s.Play(8, 100*ms, load.Dialer(s.Members().Ports[0].Addresses, record.Linearizable))
	s.Storm(func() {})
	stop()
	s.judgeConnections()
}

func (s *Stage) judgeConnections() {
	var attempts []*record.Attempt
	s.recorder.With(func(r *record.Record) { attempts = r.Attempts })
	var replies, resets int
	for _, a := range attempts {
		switch {
		case !a.OnPort:
		case a.Failure == "":
			replies++
			s.Claim(repliesInOrder, a.View != nil && a.Answers == a.ID, "(%v) got the reply to %q", a, a.Answers)
		default:
			if a.Failure == syscall.ECONNRESET.Error() {
				resets++
			}
			s.Claim(noCleanEnd, a.Failure != io.EOF.Error(), "(%v)", a)
		}
	}
	s.Logf("%d replies and %d resets on the port", replies, resets)
	s.Meets(replies > 0 && resets > 0, "both a reply and a reset on the port")
}
