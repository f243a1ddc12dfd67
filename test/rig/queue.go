package rig

import (
	"fmt"

	"github.com/driftwell/driftwell/test/load"
)

// Queueing returns s with the routes that package load sends its queued writes to.
func (s Spec) Queueing() Spec {
	return s.With(Spec{"writes": []Spec{
		{"match": load.AlwaysRoute, "consistency": "eventual", "queue": "always"},
		{"match": load.FallbackRoute, "consistency": "eventual", "queue": "fallback"},
	}})
}

// Queue asks every node for the service's queued writes. Those that wait are counted once for each holder.
func (s *Service) Queue() (queue load.Queue, err error) {
	var report struct { // declared again, so that a change to the JSON is noticed
		Holders     []struct{ Waiting int }
		Unreachable []string
		Ended       []struct {
			State string
			Body  []byte
		}
	}
	if err = s.Cluster.TryJSON(&report, "queue", s.Name); err == nil && len(report.Unreachable) > 0 {
		err = fmt.Errorf("%v did not say what they hold", report.Unreachable)
	}
	for _, holder := range report.Holders {
		queue.Waiting += holder.Waiting
	}
	for _, write := range report.Ended {
		queue.Ended = append(queue.Ended, load.Listing{Reason: write.State, Body: write.Body})
	}
	return queue, err
}
