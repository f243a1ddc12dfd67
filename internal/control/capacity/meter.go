package capacity

import (
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// The node's own CPU is shared out in proportion to its members' apps' CPU, and these seconds for each log entry.
	leadSeconds, followSeconds = 0.001, 0.0003
	// mostOverhead bounds the factor on those weights. The rest is the gateway's or the node's, and never moves.
	mostOverhead = 2.5
	// backupShare is what a backup is taken to use of its primary's CPU, where that has not been measured.
	backupShare = 0.15
	// settleFor is how long samples of an app's use may still show the role that its member had before.
	settleFor = 12 * time.Second
	// recentOver is the time over which the use that belongs to no member is averaged, and [Meter.RecentCores].
	recentOver = 15 * time.Second
)

// Holding is one of a node's members at a moment.
type Holding struct {
	Service      string
	Leads, Awake bool
	// Uses has its app's CPU and memory, and all of its disk.
	Uses Resources
	// Commit is needed only if it is awake.
	Commit id.Index
	// Heir is the copy that would succeed it, if it leads and is awake.
	Heir id.Node
}

// Meter shares a node's use of CPU out among its members. The zero Meter has booked nothing.
type Meter struct {
	at time.Duration
	// base is the CPU that belongs to no member, recent all of the node's, and foreign what others take of its cores.
	base, recent, foreign float64
	// booked has only the members that are awake.
	booked map[string]*booking
}

type booking struct {
	cores  float64
	leads  bool
	commit id.Index
	// Samples are not believed before settles.
	settles time.Duration
}

// Follow notes the members that have come, gone, fallen asleep or changed their role. A service takes its load with it,
// which samples would take minutes to show. expected gives the CPU that a new primary used where it was before.
func (m *Meter) Follow(now time.Duration, holdings []Holding, expected func(service string) float64) {
	before := m.booked
	m.booked = make(map[string]*booking, len(before))
	for _, h := range holdings {
		if !h.Awake {
			continue
		}
		b := before[h.Service]
		if b == nil {
			b = &booking{commit: h.Commit}
		}
		switch {
		case h.Leads && !b.leads && expected(h.Service) > 0:
			b.cores, b.settles = max(b.cores, expected(h.Service)), now+settleFor
		case !h.Leads && b.leads:
			b.cores, b.settles = backupShare*b.cores, now+settleFor
		}
		b.leads, m.booked[h.Service] = h.Leads, b
	}
}

// Sample takes the cores that the node's own process has used since the last sample, and those that were busy at all.
// [Meter.Follow] must have been given the same holdings.
func (m *Meter) Sample(now time.Duration, processCores, busyCores float64, holdings []Holding) {
	elapsed := now - m.at
	if elapsed <= 0 {
		return
	}
	m.at = now
	weights, total, all := make(map[*booking]float64, len(m.booked)), processCores, 0.0
	for _, h := range holdings {
		total += h.Uses.Cores
		if b := m.booked[h.Service]; b != nil {
			perEntry := followSeconds
			if h.Leads {
				perEntry = leadSeconds
			}
			// A member that has just joined learns of a long log all at once.
			var entries id.Index
			if b.commit > 0 && h.Commit > b.commit {
				entries = h.Commit - b.commit
			}
			weights[b], b.commit = h.Uses.Cores+perEntry*float64(entries)/elapsed.Seconds(), h.Commit
			all += weights[b]
		}
	}
	factor := 0.0
	if all > 0 {
		factor = min(total/all, mostOverhead)
	}
	for b, weight := range weights {
		if now >= b.settles {
			b.cores = Smooth(b.cores, factor*weight, elapsed)
		}
	}
	step := min(1, float64(elapsed)/float64(recentOver))
	m.base += step * (max(0, total-factor*all) - m.base)
	m.recent += step * (total - m.recent)
	m.foreign += step * (busyCores - total - m.foreign)
}

// Available returns how many of its cores the node can have, beside other programs and what its host withholds.
// That is at least half, since the kernel would share them out if the node asked for more.
func (m *Meter) Available(cores float64) float64 { return cores - min(max(m.foreign, 0), cores/2) }

// RecentCores is what the node has used in the last few samples. It falls long before what is booked does.
func (m *Meter) RecentCores() float64 { return m.recent }

// Uses returns what a member puts on the node's account.
func (m *Meter) Uses(h Holding) Resources {
	uses := h.Uses
	uses.Cores = 0
	if b := m.booked[h.Service]; b != nil {
		uses.Cores = b.cores
	}
	return uses
}

// Demand estimates a service's demand from its member here. A backup is told what its primary uses, if it is the heir.
func (m *Meter) Demand(h Holding, ofPrimary Resources) Demand {
	uses := m.Uses(h)
	if h.Leads {
		return Demand{Primary: uses, Backup: Resources{Cores: backupShare * uses.Cores, DiskBytes: uses.DiskBytes}}
	}
	primary := Resources{max(ofPrimary.Cores, uses.Cores), max(ofPrimary.MemoryBytes, uses.MemoryBytes), uses.DiskBytes}
	return Demand{Primary: primary, Backup: uses}
}

// Bequest is what a primary elsewhere uses, whose heir is at this node.
type Bequest struct {
	From id.Site
	Uses Resources
}

// Fill books the members on an account, with what they would inherit.
func (m *Meter) Fill(a *Account, holdings []Holding, bequests map[string]Bequest) {
	a.Used.Cores += m.base
	var most float64
	for _, h := range holdings {
		b := bequests[h.Service]
		d := m.Demand(h, b.Uses)
		if h.Leads {
			a.Add(Charge{Uses: d.Primary})
		} else {
			a.Add(d.BackupCharge(b.From))
		}
		a.ServiceCores += d.Primary.Cores
		if d.Primary.Cores > most {
			most, a.Dominant = d.Primary.Cores, h.Service
		}
	}
	if most < max(dominance*a.ServiceCores, newcomer.Cores) {
		a.Dominant = ""
	}
}
