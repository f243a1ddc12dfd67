package scenario

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/driftwell/driftwell/test/promises/chain"
	"github.com/driftwell/driftwell/test/promises/load"
	"github.com/driftwell/driftwell/test/promises/record"
	"github.com/driftwell/driftwell/test/promises/rules"
)

// outsider names another tenant, its service, and that service's writes.
const outsider = "outsider"

var portsStayPrivate = Promise{"no call of another tenant's reaches a private service", 152}

func callScenarios() []Scenario {
	caller := Service{F: 1, Level: record.Linearizable, Tenant: "ada",
		More: map[string]any{"uses": []string{chain.Hearer, chain.Hearer + ".lines"}}}
	return []Scenario{{Name: "storm-calls", Nodes: 4, Service: caller, Play: stormOfCalls,
		About: "every fault, with writes that call a private service by HTTP and TCP, as another tenant tries to"}}
}

func stormOfCalls(s *Stage) {
	s.Must(s.Operate("deploy", "--tenant", s.Service.Tenant, "--primary", "b", s.specFile(map[string]any{
		"name": chain.Hearer, "private": true, "uses": nil, "writes": nil,
		"env":   map[string]string{"LINES": strconv.Itoa(chain.HearerPort)},
		"ports": []any{map[string]any{"name": "lines", "port": chain.HearerPort}},
	})))
	s.Must(s.Run("tenant", "create", outsider).Err())
	s.Must(s.Operate("deploy", "--tenant", outsider, s.specFile(map[string]any{"name": outsider})))

	s.Murmur()
	s.Play(12, 40*ms, load.Writer(record.Linearizable, chain.Order{Shape: chain.Telling}))
	var tries atomic.Int64
	s.Play(1, 500*ms, func(context.Context, *load.Client) {
		order := fmt.Sprintf(`{"Write": %q, "Shape": %q}`, outsider, chain.Telling)
		if s.askOf(outsider, "POST", "/write", order).FromApp() {
			tries.Add(1)
		}
	})
	s.Storm(func() {
		s.redundantPrimary(chain.Hearer)
		s.redundantPrimary(outsider)
	})
	s.Recover()
	s.Stop()
	s.settle(s.Crowd) // A write that could run again does so now.

	heard, err := chain.Decode(s.exported(chain.Hearer, "log"))
	s.Must(err)
	i := slices.IndexFunc(heard, func(e chain.Entry) bool { return e.Write == outsider })
	s.Claim(portsStayPrivate, i < 0, "entry %d of its log is the outsider's", i+1)
	replies := 0
	s.recorder.With(func(r *record.Record) {
		r.Heard = heard
		for _, a := range r.Attempts {
			if rules.HearersReply(a).Length > 0 {
				replies++
			}
		}
	})
	s.Logf("%d calls were heard, %d writes got a reply, and %d of the outsider's tried", len(heard), replies, tries.Load())
	s.Meets(replies > 0 && tries.Load() > 0, "both a call that got its reply and one of another tenant's")
}

// exported returns a file of a service's state.
func (s *Stage) exported(service, file string) []byte {
	dir := s.path("exported")
	defer os.RemoveAll(dir)
	if !s.Await(stateCanBeTaken, recoveryBound, func() error { return s.Operate("export", service, dir) }) {
		panic(ended{})
	}
	data, err := os.ReadFile(filepath.Join(dir, file))
	s.Must(err)
	return data
}
