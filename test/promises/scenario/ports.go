package scenario

import (
	"io"
	"syscall"

	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
)

var (
	repliesInOrder = Promise{"each reply on a connection is whole, and is that to the last line", 151}
	noCleanEnd     = Promise{"an interrupted connection never seems to end cleanly", 151}
)

func portScenarios() []Scenario {
	port := map[string]any{"name": "lines", "port": 9090, "expose": "tcp", "public": 29090, "hold": "output"}
	service := Service{F: 1, Level: record.Session, Readers: "live", Locks: true,
		Env: map[string]string{"LINES": "9090"}, More: map[string]any{"ports": []any{port}}}
	return []Scenario{{Name: "storm-port", About: "every fault, with writes and reads on a TCP port with hold: output",
		Nodes: 4, Service: service, Play: stormOfPort}}
}

func stormOfPort(s *Stage) {
	s.Murmur()
	stop := s.Play(8, 100*ms, load.Dialer(s.Members().Ports[0].Addresses))
	s.Storm(func() {})
	stop()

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
