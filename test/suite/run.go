package suite

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Options say what to run.
type Options struct {
	// Stages are the names of those to run. None means all.
	Stages []string
	// Only chooses among their jobs, by name.
	Only *regexp.Regexp
	// Record rewrites the costs of the jobs that pass.
	Record bool
	// Cores is how many the jobs may reserve. More than the machine has starves them.
	Cores int
	// Out gets a line for each job, and all the output of one that fails.
	Out io.Writer
}

// Run builds and runs the jobs, from the repository's root. It returns an error if any failed.
func Run(ctx context.Context, o Options) error {
	chosen, err := chooseStages(o.Stages)
	if err != nil {
		return err
	}
	known, err := readCosts()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "driftwell-suite")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()

	r := &run{
		Options: o, pool: Pool{Cores: float64(o.Cores)}, began: time.Now(),
		known: known, measured: costs{},
	}
	r.all(ctx, chosen, newBuilder(ctx, dir))
	for _, name := range r.failed {
		fmt.Fprintln(o.Out, "FAIL", name)
	}
	fmt.Fprintf(o.Out, "%d passed, %d failed\n", len(r.measured), len(r.failed))
	if o.Record {
		if err := r.record(); err != nil {
			return err
		}
	}
	if len(r.failed) > 0 || len(r.measured) == 0 {
		return fmt.Errorf("%d jobs failed, and %d passed", len(r.failed), len(r.measured))
	}
	return ctx.Err()
}

// run is the state of one call of [Run]. Only that goroutine uses it.
type run struct {
	Options
	pool            Pool
	began           time.Time
	known, measured costs
	failed          []string
}

// prepared is a stage's jobs, or why it could not be built.
type prepared struct {
	stage stage
	jobs  []*Job
	err   error
}

// all runs each stage's jobs as soon as they are built.
func (r *run) all(ctx context.Context, stages []stage, b *builder) {
	ready, ended := make(chan prepared), make(chan result)
	go func() { // in turn, since each build uses all the cores that it finds
		for _, s := range stages {
			jobs, err := s.prepare(b)
			ready <- prepared{s, jobs, err}
		}
	}()
	for unprepared := len(stages); unprepared > 0 || !r.pool.IsEmpty(); {
		select {
		case p := <-ready:
			unprepared--
			r.add(p)
		case e := <-ended:
			r.end(e)
		}
		for _, job := range r.pool.Start() {
			go func() { ended <- job.run(ctx) }()
		}
	}
}

func (r *run) add(p prepared) {
	if p.err != nil {
		fmt.Fprintf(r.Out, "FAIL  building %s: %v\n", p.stage.name, p.err)
		r.failed = append(r.failed, p.stage.name)
		return
	}
	for _, job := range p.jobs {
		job.Name = p.stage.name + "/" + job.Name
		cost, isKnown := r.known[job.Name]
		if !isKnown {
			cost = p.stage.guess
		}
		job.Cost = cost
	}
	r.pool.Add(slices.DeleteFunc(p.jobs, func(job *Job) bool { return !r.Only.MatchString(job.Name) })...)
}

func (r *run) end(e result) {
	r.pool.End(e.job)
	line := fmt.Sprintf("%s %.0fs (at %v)", e.job.Name, e.cost.Seconds, time.Since(r.began).Round(time.Second))
	if e.err != nil {
		fmt.Fprintf(r.Out, "FAIL  %s: %v\n%s\n", line, e.err, e.output)
		r.failed = append(r.failed, e.job.Name)
		return
	}
	fmt.Fprintf(r.Out, "ok    %s\n", line)
	r.measured[e.job.Name] = e.cost
}

// record keeps the costs of jobs that failed or were not chosen, and drops those of jobs that no longer exist.
func (r *run) record() error {
	maps.DeleteFunc(r.known, func(name string, _ Cost) bool {
		stage, _, _ := strings.Cut(name, "/")
		wasChosen := r.Only.MatchString(name) && (len(r.Stages) == 0 || slices.Contains(r.Stages, stage))
		return wasChosen && !slices.Contains(r.failed, name) && !slices.Contains(r.failed, stage)
	})
	maps.Copy(r.known, r.measured)
	return r.known.write()
}
