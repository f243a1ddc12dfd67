package telemetry

import (
	"encoding/binary"
	"iter"
	"math"
	"sync"
	"time"
	"unique"

	"github.com/zeebo/xxh3"

	"github.com/driftwell/driftwell/internal/control/placement"
	"github.com/driftwell/driftwell/internal/id"
)

const (
	// A key is remembered for one or two generations after its last attempt. That outlasts the longest Retry-After.
	generationTime    = 15 * time.Second
	maxGenerationKeys = 1 << 17
	// failuresWindow is the time constant over which a service's unanswered attempts are added up.
	failuresWindow = 4 * time.Second
	// enoughFailures is how many of those must have keys before they are taken to speak for the others.
	enoughFailures = 20
)

// Attempts is the part of a report that tells requests from their retries.
type Attempts struct {
	// Keyed has the writes that came with a key, whether or not they were answered. See packKeyed.
	Keyed []byte `json:",omitempty"`
	// Unanswered counts the other attempts that were refused or abandoned.
	Unanswered placement.Demand `json:",omitzero"`
}

type keyedAttempt struct {
	hash     uint32
	arrived  time.Time
	answered bool
}

func hashKey(service, key string) uint32 {
	return uint32(xxh3.HashStringSeed(key, xxh3.HashString(service)))
}

// A keyed attempt is sent as its hash, and then its age in milliseconds with whether it was answered in the lowest bit.
const keyedBytes = 6

func packKeyed(attempts []keyedAttempt, now time.Time) []byte {
	packed := make([]byte, 0, keyedBytes*len(attempts))
	for _, a := range attempts {
		age := uint16(min(now.Sub(a.arrived).Milliseconds(), math.MaxInt16)) << 1
		if a.answered {
			age |= 1
		}
		packed = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(packed, a.hash), age)
	}
	return packed
}

func unpackKeyed(packed []byte, now time.Time) iter.Seq[keyedAttempt] {
	return func(yield func(keyedAttempt) bool) {
		for ; len(packed) >= keyedBytes; packed = packed[keyedBytes:] {
			age := binary.LittleEndian.Uint16(packed[4:])
			if !yield(keyedAttempt{binary.LittleEndian.Uint32(packed), now.Add(-time.Duration(age>>1) * time.Millisecond), age&1 == 1}) {
				return
			}
		}
	}
}

// Tally turns all gateways' reports of attempts into requests, each counted once, at the site that it first came to.
//
// It knows a write's retries by their key. Nothing marks the retry of any other request, so it takes their clients
// to behave like those with keys: to retry as often after a failure, and at the same sites. If too few
// requests have keys, it counts the others only where they are answered.
//
// A node has one for all its members. It is safe for concurrent use, and its zero value is ready.
type Tally struct {
	mu             sync.Mutex
	current, older generation
}

type generation struct {
	began    time.Time
	keys     map[uint32]firstAttempt
	services map[string]*serviceTally
}

type firstAttempt struct {
	site          unique.Handle[id.Site]
	arrivedMillis int64
}

type serviceTally struct {
	// failedKeyed and failedOthers add up the unanswered attempts, each fading with its age at updated.
	failedKeyed  float64
	failedOthers placement.Demand
	updated      time.Time
	// retries are yet to be taken off the count of each site. One may be reported before the attempt that it followed.
	retries map[id.Site]float64
}

// Requests returns the requests for a service that first came to the report's gateway.
func (t *Tally) Requests(report DemandReport, service string) placement.Count {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, count, attempts := time.Now(), report.Counts[service], report.Attempts[service]
	s := t.service(now, service)
	var answered, failed float64
	for a := range unpackKeyed(attempts.Keyed, now) {
		if a.answered {
			answered++
		} else {
			failed++
		}
		if later, isRetry := t.meet(a, report.Site); isRetry {
			s.retries[later]++
		}
	}
	// No report can count fewer than none, so any rest is left for the next.
	retries := min(s.retries[report.Site], answered+failed)
	s.retries[report.Site] -= retries

	fading := math.Exp(-now.Sub(s.updated).Seconds() / failuresWindow.Seconds())
	s.failedKeyed, s.failedOthers, s.updated = fading*s.failedKeyed+failed, s.failedOthers.Times(fading).Plus(attempts.Unanswered), now

	count.Writes -= answered
	if s.failedKeyed >= enoughFailures {
		// This is only an estimate, so it may add to the answers and never take from them.
		more := attempts.Unanswered.Plus(s.failedOthers.Times(-retries / s.failedKeyed))
		count.Demand = count.Plus(placement.Demand{Writes: max(more.Writes, 0), PrimaryReads: max(more.PrimaryReads, 0), CopyReads: max(more.CopyReads, 0)})
	}
	count.Writes += answered + failed - retries
	return count
}

// service returns what is known of one, and begins a new generation if it is time.
func (t *Tally) service(now time.Time, name string) *serviceTally {
	if now.Sub(t.current.began) >= generationTime || len(t.current.keys) >= maxGenerationKeys {
		t.older, t.current = t.current, generation{now, map[uint32]firstAttempt{}, map[string]*serviceTally{}}
	}
	s := t.current.services[name]
	if s == nil {
		if s = t.older.services[name]; s == nil {
			s = &serviceTally{retries: map[id.Site]float64{}}
		}
		t.current.services[name] = s
	}
	return s
}

// meet remembers an attempt at a site. If its key is known, it returns the site of the later of the two attempts.
func (t *Tally) meet(a keyedAttempt, site id.Site) (later id.Site, isRetry bool) {
	first, known := t.current.keys[a.hash]
	if !known {
		first, known = t.older.keys[a.hash]
	}
	this := firstAttempt{unique.Make(site), a.arrived.UnixMilli()}
	switch {
	case !known:
		first = this
	case this.arrivedMillis < first.arrivedMillis:
		first, later = this, first.site.Value()
	default:
		later = site
	}
	t.current.keys[a.hash] = first
	return later, known
}
