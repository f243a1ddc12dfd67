// Package traffic says how busy each service is at one gateway right now, and
// how long its clients wait.
//
// A [Meter] holds two windows of counts, and nothing for a service without
// requests in either, so idle services cost nothing. Counts from many gateways
// add up exactly, quantiles included. Its figures are for people to look at: no
// decision rests on them.
//
// The package starts no goroutines.
package traffic

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

// Window is the time that a meter's counts cover.
const Window = 2 * time.Second

// NearWithin is the longest that a near read waits for anything but its app. It is a round trip within a region.
const NearWithin = 50 * time.Millisecond

// bucketsPerDoubling puts a quantile within 4.5% of the truth.
const bucketsPerDoubling = 8

// Waits counts requests by the logarithm of their wait.
type Waits map[int]int

func bucket(wait time.Duration) int {
	return int(math.Log2(float64(max(wait, 1))) * bucketsPerDoubling)
}

// Total is the number of requests.
func (w Waits) Total() (total int) {
	for _, n := range w {
		total += n
	}
	return total
}

// Quantile returns the wait that a share q of the requests did not exceed, or
// zero if there were none.
func (w Waits) Quantile(q float64) time.Duration {
	left := q * float64(w.Total())
	for _, b := range slices.Sorted(maps.Keys(w)) {
		if left -= float64(w[b]); left <= 0 {
			return time.Duration(math.Exp2((float64(b) + 0.5) / bucketsPerDoubling))
		}
	}
	return 0
}

func (w *Waits) add(bucket, n int) {
	if *w == nil {
		*w = Waits{}
	}
	(*w)[bucket] += n
}

// Counts describes the requests that ended in some time, such as a [Window].
type Counts struct {
	Reads  Waits `json:"reads,omitempty"`
	Writes Waits `json:"writes,omitempty"`
	// Failed counts those among them that got a status of 500 or more.
	Failed int `json:"failed,omitempty"`
	// NearReads and FarReads count the reads that an app answered, by whether they kept within [NearWithin].
	NearReads int `json:"near_reads,omitempty"`
	FarReads  int `json:"far_reads,omitempty"`
}

// Total is the number of requests.
func (c Counts) Total() int { return c.Reads.Total() + c.Writes.Total() }

// Count adds one request.
func (c *Counts) Count(write, failed bool, wait time.Duration) {
	if write {
		c.Writes.add(bucket(wait), 1)
	} else {
		c.Reads.add(bucket(wait), 1)
	}
	if failed {
		c.Failed++
	}
}

// Add adds other to c, and shares no memory with it.
func (c *Counts) Add(other Counts) {
	for b, n := range other.Reads {
		c.Reads.add(b, n)
	}
	for b, n := range other.Writes {
		c.Writes.add(b, n)
	}
	c.Failed += other.Failed
	c.NearReads += other.NearReads
	c.FarReads += other.FarReads
}

// Meter counts one gateway's requests. The zero Meter is ready, and is safe for
// concurrent use.
type Meter struct {
	mu            sync.Mutex
	began         time.Time
	current, last map[string]*Counts
}

// Count notes a request that has just ended.
func (m *Meter) Count(service string, write, failed bool, wait time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.countsOf(service).Count(write, failed, wait)
}

// CountNearness notes how long a read that an app has answered waited for all else: the network, the voters, a commit,
// a copy's catching up, or a queue. Going by the wait, and not by who answered, leaves no trip to a far site out.
func (m *Meter) CountNearness(service string, besideApp time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if counts := m.countsOf(service); besideApp <= NearWithin {
		counts.NearReads++
	} else {
		counts.FarReads++
	}
}

// countsOf returns a service's part of the current window. m.mu is held.
func (m *Meter) countsOf(service string) *Counts {
	m.turn()
	counts := m.current[service]
	if counts == nil {
		counts = new(Counts)
		m.current[service] = counts
	}
	return counts
}

// Last returns the last whole window by service. The caller must not change it.
func (m *Meter) Last() map[string]*Counts {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.turn()
	return m.last
}

func (m *Meter) turn() {
	switch age := time.Since(m.began); {
	case age < Window:
	case age < 2*Window:
		m.began, m.last, m.current = m.began.Add(Window), m.current, map[string]*Counts{}
	default:
		m.began, m.last, m.current = time.Now(), nil, map[string]*Counts{}
	}
}
