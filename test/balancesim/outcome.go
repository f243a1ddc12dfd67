package balancesim

import (
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// Outcome is what a run measured. It goes by actual use, and not by what the accounts had booked.
type Outcome struct {
	// These are means over the last third of the run.
	//
	// BusiestShare is the busiest machine's share of all CPU demand.
	BusiestShare float64
	// WorstHeir is the most that the loss of any one site would ask of an heir's CPU, as a share of all of it.
	// Above 1, the heir inherits more than it has to spare. UnsafeSites counts the sites whose loss would do that.
	WorstHeir, UnsafeSites float64
	FullDisks              float64
	// DelayMillis is the network's part in a write, weighted by load.
	DelayMillis float64
	// AddedLoad is the added machines' use of CPU, as a share of the mean machine's.
	AddedLoad float64

	// Unserved is the share of CPU demand, over the whole run, that was beyond its machine's capacity.
	Unserved float64
	// Copies, CopiedGiB and Handovers are for each hour, and leave out repairs. LateCopies is the last third's rate.
	Copies, LateCopies, CopiedGiB, Handovers float64
	// HastyCopies counts those that began within ten minutes of the same service's last copy.
	HastyCopies int
	Repairs     int
	Refusals    int
	// Unprotected counts the services that ended with one copy.
	Unprotected int
}

type sums struct{ samples, demand, unserved float64 }

func (f *fleet) late() bool { return f.now > f.Length*2/3 }

func (f *fleet) record(s *service, c *change) {
	o, perHour := &f.outcome, 1/f.Length.Hours()
	if c.primary != s.primary {
		o.Handovers += perHour
	}
	if c.copyTo == nil {
		return
	}
	last := s.lastCopyAt
	s.lastCopyAt = f.now
	if s.backup == nil {
		o.Repairs++
		return
	}
	o.Copies, o.CopiedGiB = o.Copies+perHour, o.CopiedGiB+perHour*s.bytes/gib
	if f.late() {
		o.LateCopies += 3 * perHour
	}
	if last > 0 && f.now-last < 10*time.Minute {
		o.HastyCopies++
	}
}

func (f *fleet) measure() {
	var demand, busiest, added, worstHeir, full, up float64
	unsafe := map[id.Site]bool{}
	for i, m := range f.machines {
		if m.down {
			continue
		}
		used := m.actual.Used.Cores
		up, demand, busiest = up+1, demand+used, max(busiest, used)
		f.sums.unserved += max(0, used-cores)
		if i >= f.Machines {
			added += used / float64(f.Added)
		}
		if m.freeBytes() < fullBelow {
			full++
		}
		for _, h := range m.actual.Inherits {
			worstHeir = max(worstHeir, (used+h.Cores)/cores)
			if used+h.Cores > cores {
				unsafe[h.From] = true
			}
		}
	}
	f.sums.demand += demand
	if !f.late() {
		return
	}
	o := &f.outcome
	f.sums.samples++
	o.BusiestShare += busiest / demand
	o.WorstHeir += worstHeir
	o.UnsafeSites += float64(len(unsafe))
	o.FullDisks += full
	o.AddedLoad += added / (demand / up)
	o.DelayMillis += f.meanDelay().Seconds() * 1000
}

func (f *fleet) meanDelay() time.Duration {
	var load, sum float64
	for _, s := range f.services {
		if s.cores > 0 {
			load, sum = load+s.cores, sum+s.cores*float64(s.writeDelay(s.primary))
		}
	}
	return time.Duration(sum / load)
}

func (f *fleet) result() Outcome {
	o := f.outcome
	means := []*float64{&o.BusiestShare, &o.WorstHeir, &o.UnsafeSites, &o.FullDisks, &o.AddedLoad, &o.DelayMillis}
	for _, sum := range means {
		*sum /= f.sums.samples
	}
	o.Unserved = f.sums.unserved / f.sums.demand
	for _, s := range f.services {
		if s.backup == nil {
			o.Unprotected++
		}
	}
	return o
}
