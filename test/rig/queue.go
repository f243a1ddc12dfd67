package rig

import (
	"fmt"
	"slices"

	"github.com/driftwell/driftwell/test/load"
)

// Queueing returns s with the routes that package load sends its queued writes to.
func (s Spec) Queueing() Spec {
	return s.With(Spec{"writes": []Spec{
		{"match": load.AlwaysRoute, "consistency": "eventual", "queue": "always"},
		{"match": load.FallbackRoute, "consistency": "eventual", "queue": "fallback"},
	}})
}

// queueReport is the JSON of `driftwell queue`, declared again so that a change to it is noticed.
type queueReport struct {
	Holders        []struct{ Waiting int }
	Unreachable    []string
	Waiting, Ended []struct {
		ID, State string
		Body      []byte
	}
}

func (s *Service) queueReport() (report queueReport, err error) {
	if err = s.Cluster.TryJSON(&report, "queue", s.Name); err == nil && len(report.Unreachable) > 0 {
		err = fmt.Errorf("%v did not say what they hold", report.Unreachable)
	}
	return report, err
}

// Queue asks every node for the service's queued writes. Those that wait are counted once for each holder.
func (s *Service) Queue() (queue load.Queue, err error) {
	report, err := s.queueReport()
	for _, holder := range report.Holders {
		queue.Waiting += holder.Waiting
	}
	for _, write := range report.Ended {
		queue.Ended = append(queue.Ended, load.Listing{Reason: write.State, Body: write.Body})
	}
	return queue, err
}

// AwaitDelivery returns when the queued writes that wait now wait no longer. Newer ones may.
func (s *Service) AwaitDelivery() {
	s.Cluster.T.Helper()
	var old map[string]bool
	s.Cluster.Eventually("the queued writes to be delivered", func() error {
		report, err := s.queueReport()
		if err != nil {
			return err
		}
		if slices.ContainsFunc(report.Holders, func(h struct{ Waiting int }) bool { return h.Waiting > len(report.Waiting) }) {
			return fmt.Errorf("more wait than are listed: %+v", report.Holders)
		}
		still := map[string]bool{}
		for _, write := range report.Waiting {
			if old == nil || old[write.ID] {
				still[write.ID] = true
			}
		}
		if old = still; len(old) > 0 {
			return fmt.Errorf("%d still wait: %+v", len(old), report.Holders)
		}
		return nil
	})
}
