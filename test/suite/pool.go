// Package suite runs all the tests of `make test` side by side, and shares one machine between them.
//
// Each [Job] is one process, such as a package's tests or a single cluster test. costs.tsv records what each needs.
// The longest start first, and none starts until the [Pool] has room for it. [Run] owns every goroutine.
package suite

import (
	"cmp"
	"slices"
)

const (
	// slack is how many times its mean use of cores is kept free for a job in real time. Starved of them, a cluster
	// rightly refuses requests, which many tests count as a failure.
	slack = 2
	// leastCores covers the bursts of a job that mostly waits, and a background job that was starved when recorded.
	leastCores = 1
)

// A Pool decides which jobs run. It has no I/O or clock.
//
// A job in real time reserves cores, with slack. A background job reserves nothing. It runs
// at idle priority, on the cores that the running jobs are expected to leave unused.
type Pool struct {
	// Cores is the machine's number.
	Cores            float64
	waiting, running []*Job
}

// Add puts jobs among those that wait.
func (p *Pool) Add(jobs ...*Job) {
	p.waiting = append(p.waiting, jobs...)
	slices.SortStableFunc(p.waiting, func(a, b *Job) int { return cmp.Compare(b.Cost.Seconds, a.Cost.Seconds) })
}

// Start returns the jobs that are to start now. A job passes a longer one only if it needs none of what that lacks.
func (p *Pool) Start() (started []*Job) {
	var blocked lack
	p.waiting = slices.DeleteFunc(p.waiting, func(job *Job) bool {
		needs, lacks := needsOf(job), p.lacksFor(job)
		if needs&blocked != 0 {
			return false
		}
		blocked |= lacks
		if lacks == 0 {
			p.running, started = append(p.running, job), append(started, job)
		}
		return lacks == 0
	})
	return started
}

// End frees what a job held.
func (p *Pool) End(job *Job) {
	p.running = slices.DeleteFunc(p.running, func(other *Job) bool { return other == job })
}

// IsEmpty reports whether no job waits or runs.
func (p *Pool) IsEmpty() bool { return len(p.waiting)+len(p.running) == 0 }

// lack is a set of resources.
type lack int

const (
	lacksCores lack = 1 << iota
	lacksSpareCores
)

func needsOf(job *Job) lack {
	if job.InBackground {
		return lacksSpareCores
	}
	return lacksCores
}

// lacksFor never refuses a resource that no job holds, so a job that is larger than the machine runs alone.
func (p *Pool) lacksFor(job *Job) (lacks lack) {
	var reserved, used float64
	for _, other := range p.running {
		used += expectedUse(other)
		if !other.InBackground {
			reserved += reservation(other)
		}
	}
	if reserved > 0 && reserved+reservation(job) > p.Cores {
		lacks |= lacksCores
	}
	if used > 0 && used+expectedUse(job) > p.Cores {
		lacks |= lacksSpareCores
	}
	return lacks & needsOf(job)
}

func reservation(job *Job) float64 { return max(leastCores, slack*job.Cost.Cores) }

func expectedUse(job *Job) float64 {
	if job.InBackground {
		return max(leastCores, job.Cost.Cores)
	}
	return job.Cost.Cores
}
