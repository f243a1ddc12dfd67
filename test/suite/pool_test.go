package suite

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"
	"testing"

	"github.com/driftwell/driftwell/internal/testkit"
)

func TestEveryJobRunsOnceAndTheMachineIsNeverOverbooked(t *testing.T) {
	rng := testkit.NewRand(t)
	for _, cores := range []float64{1, 2, 8, 32, 128} {
		p, runs := Pool{Cores: cores}, map[*Job]int{}
		for range 500 {
			cost := Cost{Seconds: rng.Float64(), Cores: 20 * rng.Float64() * rng.Float64()}
			p.Add(&Job{Cost: cost, InBackground: rng.IntN(3) == 0})
		}
		for !p.IsEmpty() {
			for _, job := range p.Start() {
				runs[job]++
			}
			var reserved float64
			var inRealTime int
			for _, job := range p.running {
				if !job.InBackground {
					reserved, inRealTime = reserved+reservation(job), inRealTime+1
				}
			}
			if len(p.running) == 0 || inRealTime > 1 && reserved > cores {
				t.Fatalf("%d jobs run on %v cores, and hold %v", len(p.running), cores, reserved)
			}
			p.End(p.running[rng.IntN(len(p.running))])
		}
		for job, times := range runs {
			if times != 1 || len(runs) != 500 {
				t.Fatalf("%d jobs ran, and %+v did %d times", len(runs), job, times)
			}
		}
	}
}

func TestAJobPassesALongerOneOnlyIfItTakesNothingFromIt(t *testing.T) {
	p := Pool{Cores: 32}
	p.Add(
		&Job{Name: "first", Cost: Cost{Seconds: 9}},
		&Job{Name: "package", Cost: Cost{Seconds: 6}},
		&Job{Name: "busy package", Cost: Cost{Seconds: 5, Cores: 32}},
		&Job{Name: "short package", Cost: Cost{Seconds: 4}},
		&Job{Name: "simulation", Cost: Cost{Seconds: 3, Cores: 32}, InBackground: true},
	)
	var names []string
	for _, job := range p.Start() {
		names = append(names, job.Name)
	}
	if !slices.Equal(names, []string{"first", "package", "simulation"}) {
		t.Errorf("%q started", names)
	}
}

func TestAFailedJobOrBuildIsReportedAndTheRestGoOn(t *testing.T) {
	r := &run{Options: Options{Only: regexp.MustCompile(""), Out: io.Discard}, pool: Pool{Cores: 2}, measured: costs{}}
	r.all(t.Context(), []stage{
		{name: "broken", prepare: func(*builder) ([]*Job, error) { return nil, context.Canceled }},
		{name: "built", prepare: func(*builder) ([]*Job, error) {
			return []*Job{
				{Name: "fails", Args: []string{"false"}, InBackground: true}, {Name: "passes", Args: []string{"true"}},
			}, nil
		}},
	}, nil)
	if _, passed := r.measured["built/passes"]; !passed || fmt.Sprint(r.failed) != "[broken built/fails]" {
		t.Errorf("%v passed, and %v failed", r.measured, r.failed)
	}
}
