// Package spec reads what a tenant declares about a service, and tells its
// reads from its writes.
//
// A [Spec] that [Parse] returns is valid and has every default filled in, so
// nothing downstream guesses, and a stored spec keeps its meaning when a later
// release changes a default. Specs survive a JSON round trip unchanged.
//
// The package is pure: it does no I/O and starts no goroutines.
package spec

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/consistency"
	"github.com/driftwell/driftwell/internal/id"
)

// Spec is one service as its tenant declared it.
type Spec struct {
	Name string `json:"name"`
	// Image is a path to an archive or layout, or a registry reference. Only the
	// deploying machine reads it; the cluster knows the image by its digest.
	Image string `json:"image"`
	Port  int    `json:"port"`
	// State is what is replicated of the app's container. It is empty only if a sidecar has some.
	State Paths `json:"state"`
	// Sidecars are in the order in which they start.
	Sidecars []Sidecar `json:"sidecars,omitempty"`
	// StopGrace is how long the containers have to finish at a planned stop. With zero they are killed at once.
	StopGrace time.Duration `json:"stop_grace_ns,omitempty"`
	// Consistency is the level of reads that name none of their own.
	Consistency consistency.Level `json:"consistency"`
	Reads       []Read            `json:"reads,omitempty"`
	Writes      []string          `json:"writes,omitempty"`
	// Queues has those patterns among Writes whose requests are queued.
	Queues map[string]Queue `json:"queues,omitempty"`

	// F is the number of crashes to survive.
	F int `json:"f"`
	// Copies is the most full copies at once, those in transit included.
	Copies  int     `json:"copies"`
	Readers Readers `json:"readers"`
	// Disposable names the files that readers may change, in any directory.
	Disposable []string `json:"disposable,omitempty"`
	// Staleness is the bound of bounded-staleness reads.
	Staleness time.Duration `json:"staleness_ns"`
	// Scratch holds clean paths relative to the volume's root, none inside another. Each is inside a directory of the app's.
	Scratch []string          `json:"scratch,omitempty"`
	Command []string          `json:"command,omitempty"`
	Env     map[string]string `json:"env,omitempty"`
	// Health is a path that answers once the app is ready. If it is empty, the
	// app is ready when its port accepts connections.
	Health string `json:"health,omitempty"`
	// KeepAlive lets a connection to the app carry the requests of one client after another.
	KeepAlive bool `json:"keep_alive,omitempty"`
	// Outbound lets the primary, and never a reader, connect to the outside network.
	Outbound bool `json:"outbound,omitempty"`
	// Hosts holds lower-case host names without ports.
	Hosts []string `json:"hosts,omitempty"`
	// Sites confines data and log. If it is empty, any site will do.
	Sites     []id.Site `json:"sites,omitempty"`
	Placement Placement `json:"placement"`
	// Sleep is how long the app goes on running with no request and no change to its
	// files. Zero means for ever.
	Sleep       time.Duration `json:"sleep_ns"`
	Resources   Resources     `json:"resources"`
	Limits      Limits        `json:"limits"`
	Idempotency Idempotency   `json:"idempotency"`
}

// Read is a pattern of requests that change nothing, and their level.
type Read struct {
	Match       string            `json:"match"`
	Consistency consistency.Level `json:"consistency"`
}

// Readers says what a copy other than the primary may run to answer reads.
type Readers string

// The kinds of reader.
const (
	ReadersNone     Readers = "none"
	ReadersSnapshot Readers = "snapshot"
	ReadersLive     Readers = "live"
)

// Placement says who decides where the primary and the copies are.
type Placement string

// The kinds of placement. Repairs are automatic under both.
const (
	PlacementAuto   Placement = "auto"
	PlacementManual Placement = "manual"
)

// Resources bounds each copy, and an app together with its sidecars. Zero leaves the bound to the node.
type Resources struct {
	CPUs        float64 `json:"cpus,omitempty"`
	MemoryBytes int64   `json:"memory_bytes,omitempty"`
	DiskBytes   int64   `json:"disk_bytes,omitempty"`
	// Processes includes threads. Files is how many each process may have open.
	Processes int `json:"processes,omitempty"`
	Files     int `json:"files,omitempty"`
}

// Limits bounds what Driftwell spends on the service. All are positive.
type Limits struct {
	// BodyBytes is the largest body of a request or an answer.
	BodyBytes int64 `json:"body_bytes"`
	// RequestTimeout is the app's hard deadline for one request.
	RequestTimeout time.Duration `json:"request_timeout_ns"`
	// StartTimeout is how long the app may take to become healthy.
	StartTimeout time.Duration `json:"start_timeout_ns"`
	// LogBytes is how much log is kept for members that were away.
	LogBytes int64 `json:"log_bytes"`
	// LedgerBytes is the budget for request IDs and saved answers.
	LedgerBytes int64 `json:"ledger_bytes"`
	// SavedAnswerBytes is the largest answer that can be replayed.
	SavedAnswerBytes int64 `json:"saved_answer_bytes"`
}

// Idempotency says how long the ledger remembers. Answers is at most Keys.
type Idempotency struct {
	Keys    time.Duration `json:"keys_ns"`
	Answers time.Duration `json:"answers_ns"`
	// Caller names the headers, besides Authorization, that say who sent a request.
	// An item that begins with [CookiePrefix] names one cookie.
	Caller []string `json:"caller,omitempty"`
}

// NameServersLabel holds the name servers' own names, as NODE.ns.DOMAIN. No tenant may claim those.
const NameServersLabel = "ns"

// CookiePrefix marks a cookie's name in [Idempotency.Caller].
const CookiePrefix = "cookie:"

// Default returns a spec with every optional field at its default.
func Default() Spec {
	return Spec{
		Consistency: consistency.Linearizable,
		F:           1,
		Copies:      5,
		Readers:     ReadersNone,
		Placement:   PlacementAuto,
		Sleep:       5 * time.Minute,
		Staleness:   2 * time.Second,
		Limits: Limits{
			BodyBytes:        64 << 20,
			RequestTimeout:   30 * time.Second,
			StartTimeout:     time.Minute,
			LogBytes:         1 << 30,
			LedgerBytes:      8 << 30,
			SavedAnswerBytes: 1 << 20,
		},
		Idempotency: Idempotency{Keys: 24 * time.Hour, Answers: 15 * time.Minute, Caller: []string{"Cookie", "X-Api-Key"}},
	}
}

// Voters returns the number of voters, each at a site of its own, that the
// service needs.
func (s Spec) Voters() int { return 2*s.F + 1 }

// AllowsSite reports whether the service's data and log may be at site.
func (s Spec) AllowsSite(site id.Site) bool {
	return len(s.Sites) == 0 || slices.Contains(s.Sites, site)
}

// CheckSuccessor returns why a running service cannot go from s to next. If it is forced, it may give up directories.
func (s Spec) CheckSuccessor(next Spec, forced bool) error {
	if next.F != s.F {
		return fmt.Errorf("%s runs with another spec, whose `f: %d` cannot be changed in place; back it up, delete it, and restore it with --spec", s.Name, s.F)
	}
	return s.checkDirectoriesOf(next, forced)
}

// ReaderKind returns the kind of reader that is run, which may be less than the spec asks for.
func (s Spec) ReaderKind() Readers {
	switch {
	case s.Outbound: // A reader has no way out, and would answer without what the primary would have asked for.
		return ReadersNone
	case s.Readers == ReadersLive && len(s.Scratch) > 0: // What a live reader kept there would be a cache that no write reaches.
		return ReadersSnapshot
	}
	return s.Readers
}

// ReadersNotice says why ReaderKind is not what the spec asks for, or is empty.
func (s Spec) ReadersNotice() string {
	switch s.ReaderKind() {
	case s.Readers:
		return ""
	case ReadersNone:
		return "With `outbound: true` the primary answers every read, since a reader cannot reach the outside. Remove `readers` from the spec."
	}
	return "With `scratch`, snapshot readers stand in for live ones, which would keep a stale cache there. Set `readers: snapshot`."
}

// HasWeakReads reports whether the level of any read would let a reader answer it alone.
func (s Spec) HasWeakReads() bool {
	return slices.ContainsFunc(s.Reads, func(r Read) bool { return r.Consistency != consistency.Linearizable })
}

// AnswersAlone reports whether a copy that is cut off may go on answering some reads.
func (s Spec) AnswersAlone() bool { return s.HasWeakReads() && s.Readers != ReadersNone }

// MayUndercut reports whether a site that still goes by s could answer, without
// the primary, a request that next routes differently, or could serve a host that next gives up.
func (s Spec) MayUndercut(next Spec) bool {
	alike := slices.Equal(s.Reads, next.Reads) && slices.Equal(s.Writes, next.Writes) && s.Staleness <= next.Staleness
	losesHost := slices.ContainsFunc(s.Hosts, func(host string) bool { return !slices.Contains(next.Hosts, host) })
	return losesHost || s.AnswersAlone() && !alike
}

// Equal reports whether two specs declare the same service. Where the images
// were read from makes no difference: compare digests for that.
func (s Spec) Equal(other Spec) bool {
	s.Image, s.Sidecars = other.Image, slices.Clone(s.Sidecars)
	for i := range min(len(s.Sidecars), len(other.Sidecars)) {
		s.Sidecars[i].Image = other.Sidecars[i].Image
	}
	return reflect.DeepEqual(s, other)
}
