// Package spec reads what a tenant declares about a service, and tells its
// reads from its writes.
//
// A [Spec] that [Parse] returns is valid and has every default filled in, so
// nothing downstream guesses, and a stored spec keeps its meaning when a later
// release changes a default. [Spec.Grace] is the one exception. Specs survive a JSON round trip unchanged.
//
// The package is pure: it does no I/O and starts no goroutines.
package spec

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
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
	// Port is where the app serves HTTP. It is zero only if there are Ports.
	Port int `json:"port"`
	// Ports are for any other protocol. Uses are the ports of other services to which this one may connect.
	Ports []Port `json:"ports,omitempty"`
	Uses  []Use  `json:"uses,omitempty"`
	// State has the directories of the app's container that outlive its image.
	State Paths `json:"state"`
	// Settings are those of the app's own container.
	Settings
	// Forward has the rules with a host first, and then those with the longer paths.
	Forward []Forward `json:"forward,omitempty"`
	// Sidecars are in the order in which they start.
	Sidecars []Sidecar `json:"sidecars,omitempty"`
	// NestedState keeps a lone directory where a volume with several has it. See [Spec.InVolumeOf].
	NestedState bool `json:"nested_state,omitempty"`
	// NamesAtEth0 is set for a spec with sidecars as it is deployed. No spec's text has it. A release that is older
	// has servers that may listen on the loopback alone. See [Spec.IsNamedAtDetour].
	NamesAtEth0 bool `json:"names_at_eth0,omitempty"`
	// SecretsFile is the .env file that a deploy takes secrets from. With it, the spec may refer to secrets.
	SecretsFile string `json:"secrets,omitempty"`
	// Layered is set as a spec is deployed, and no spec's text has it. An older release goes on with roots that are
	// thrown away. See [Spec.HasLayer].
	Layered bool `json:"layered,omitempty"`
	// Schedule has the jobs that run at set times.
	Schedule []Job `json:"schedule,omitempty"`
	// StopGrace is as the spec gives it: zero if it gives none, and [NoStopGrace] for `0s`. See [Spec.Grace].
	StopGrace time.Duration `json:"stop_grace_ns,omitempty"`
	// StopSignal, if set, names the signal that asks the app to exit, in place of its image's.
	StopSignal string `json:"stop_signal,omitempty"`
	// Consistency is the level of reads that name none of their own.
	Consistency consistency.Level `json:"consistency"`
	Reads       []Read            `json:"reads,omitempty"`
	Writes      []string          `json:"writes,omitempty"`
	// Queues has those patterns among Writes whose requests are queued.
	// Off by default, since the client gets 202 and not the app's answer, and writes arrive in no order. It lets a site that is cut
	// off take writes, and the median wait for a 202 was 1.2 ms beyond the round trip, at 2,000 a second in one run. Turn it on for
	// routes that need neither an answer nor an order, such as webhooks. See journal/queued-writes.md.
	Queues map[string]Queue `json:"queues,omitempty"`

	// F is the number of crashes to survive.
	F int `json:"f"`
	// Copies is the most full copies at once, those in transit included.
	Copies  int     `json:"copies"`
	Readers Readers `json:"readers"`
	// Disposable names the files that readers may change, in any directory.
	// None by default, since to name a file that holds data makes readers answer wrongly. It keeps readers for stores such as SQLite
	// in WAL mode: with twelve writers and a `health` that reads the database, live ones answered 96% of the reads that followed a
	// write with the -shm file named, and 12 to 21% without. List what `driftwell check` offers. See
	// a-reader-showed-its-own-changes.md and health-vouched-for-a-half-that-it-had-waited-out.md in journal/bugs.
	Disposable []string `json:"disposable,omitempty"`
	// Staleness is the bound of bounded-staleness reads.
	Staleness time.Duration `json:"staleness_ns"`
	// Scratch holds clean paths relative to the volume's root, none inside another. Each is inside a state directory.
	// None by default, since what is there is lost at each move, and it turns live readers into snapshots. It keeps caches and logs
	// out of the replicated state, a gain that was not measured. Name only directories that the app can lose. See
	// journal/bugs/a-live-reader-served-a-stale-page-from-scratch.md.
	Scratch []string          `json:"scratch,omitempty"`
	Command []string          `json:"command,omitempty"`
	Env     map[string]string `json:"env,omitempty"`
	// Health is a path that answers once the app is ready. If it is empty, the
	// app is ready when its port accepts connections.
	// Empty by default, since only the tenant knows such a path. It holds requests until the app is really ready, and keeps live
	// readers from work that was left half done. That gain was not measured, and with live readers it costs a cut about 0.5 ms for
	// Quaystall. Set it for any app that has one. See journal/bugs/nobody-asked-health-after-a-write-that-succeeded.md.
	Health string `json:"health,omitempty"`
	// KeepAlive lets a connection to the app carry the requests of one client after another.
	// Off by default, since ordinary servers then gave clients each other's answers. In single runs on four busy cores, Quaystall
	// answered 13,700 and 16,400 reads a second with it, and 9,300 without. Turn it on only for a server that reads every body, frames
	// every answer and serves many connections at once. See journal/bugs/clients-got-each-others-answers.md.
	KeepAlive bool `json:"keep_alive,omitempty"`
	// NoEarlyStart is the opposite of `early_start`, or nil if the spec is silent. See [Spec.WantsEarlyStart].
	NoEarlyStart *bool `json:"no_early_start,omitempty"`
	// RequireFraming refuses an answer that has neither a length nor chunks, since it looks whole even if it is not.
	// Off by default, since CGI and other servers of HTTP/1.0 answer only so. It costs no time. Turn it on for a server
	// that frames every answer, or can be told to. See journal/bugs/what-was-cut-short-looked-whole.md.
	RequireFraming bool `json:"require_framing,omitempty"`
	// CallsAtStart lets a new release call its `uses` before it is healthy. A failed deploy then undoes neither those
	// calls nor what it had written by then.
	CallsAtStart bool `json:"calls_at_start,omitempty"`
	// Outbound lets the primary, and never a reader, connect to the outside network.
	// Off by default, so as to open no network that nobody asked for (journal/real-apps.md).
	// Turn it on for an app that calls other services. No gain was measured.
	Outbound bool `json:"outbound,omitempty"`
	// ProxyAddress is where the app sees requests come from.
	ProxyAddress ProxyAddress `json:"proxy_address,omitempty"`
	// Hosts holds lower-case host names without ports.
	Hosts []string `json:"hosts,omitempty"`
	// Home is as the spec gives it, and may be empty. See [Spec.HomeIn].
	Home string `json:"home,omitempty"`
	// LinearizableBrowsers is `browsers: linearizable`, which lets browsers use all of the service's hosts.
	// Off by default, since each of their session reads then waits for the primary. Turn it on for an app whose pages
	// call it at a second host. See journal/browser-sessions.md.
	LinearizableBrowsers bool `json:"linearizable_browsers,omitempty"`
	// Stopped keeps every container from running. No spec's text has it: `driftwell stop` makes a release that does.
	Stopped bool `json:"stopped,omitempty"`
	// Instances, if set, gives each key a group of its own.
	Instances Instances `json:"instances,omitzero"`
	// Private keeps every gateway from serving the service, or any of its ports, to the public.
	Private bool    `json:"private,omitempty"`
	Archive Archive `json:"archive,omitzero"`
	// Sites confines data and log. If it is empty, any site will do.
	Sites     []id.Site `json:"sites,omitempty"`
	Placement Placement `json:"placement"`
	// Sleep is how long the app goes on running with no request, no change to its
	// files and no job. Zero means for ever.
	// That, `sleep: never`, is off by default, since an idle service would keep its container and its open volume. Turn it on for an
	// app with timers of its own, which cannot be told from an idle one. That gain was not measured. See journal/fleet.md.
	Sleep       time.Duration `json:"sleep_ns"`
	Resources   Resources     `json:"resources"`
	Limits      Limits        `json:"limits"`
	Idempotency Idempotency   `json:"idempotency"`
}

// Read is a pattern of requests that change nothing, and their level.
type Read struct {
	Match       string            `json:"match"`
	Consistency consistency.Level `json:"consistency"`
	// With either of these, only the calls that they name are reads.
	GraphQL GraphQLReads `json:"graphql,omitempty"`
	JSONRPC []string     `json:"jsonrpc,omitempty"`
}

// Readers says what a copy other than the primary may run to answer reads.
type Readers string

// The kinds of reader.
const (
	// ReadersNone is the default, since a reader answers wrongly for an app that is not as its tenant says. Readers answer near their
	// clients: in one run on three continents, live ones answered all session reads on the client's continent, and snapshots 85.9%.
	// Turn on the kind that `driftwell check` recommends. See journal/readers.md, "On three continents".
	ReadersNone Readers = "none"
	// ReadersAuto leaves the choice to Driftwell, which can prove no reader right, and so runs none.
	// See journal/automatic-readers.md.
	ReadersAuto     Readers = "auto"
	ReadersSnapshot Readers = "snapshot"
	ReadersLive     Readers = "live"
)

// Placement says who decides where the primary and the copies are.
type Placement string

// The kinds of placement. Repairs are automatic under both.
// PlacementManual keeps the primary and the copies where an operator put them, a gain that was not measured. It is off by default,
// since the service then does not follow demand. Use it when you want to choose the sites yourself. No journal entry covers it;
// journal/placement.md has what it turns off.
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
	// BodyBytes is the largest body of a request. A larger answer is passed on as a stream.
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
			BodyBytes:        1 << 40,
			RequestTimeout:   30 * time.Second,
			StartTimeout:     time.Minute,
			LogBytes:         1 << 30,
			LedgerBytes:      8 << 30,
			SavedAnswerBytes: 1 << 20,
		},
		Idempotency: Idempotency{Keys: 24 * time.Hour, Answers: 15 * time.Minute, Caller: defaultCaller()},
	}
}

// Voters returns the number of voters, each at a site of its own, that the
// service needs.
func (s Spec) Voters() int { return 2*s.F + 1 }

// Lacks returns those of hosts that are neither the service's name nor among its own.
func (s Spec) Lacks(hosts []string) []string {
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return host == s.Name || slices.Contains(s.Hosts, host) })
}

// AllowsSite reports whether the service's data and log may be at site.
func (s Spec) AllowsSite(site id.Site) bool {
	return len(s.Sites) == 0 || slices.Contains(s.Sites, site)
}

// IsWidenedBy reports whether next allows a site that s does not.
func (s Spec) IsWidenedBy(next Spec) bool {
	if len(next.Sites) == 0 {
		return len(s.Sites) > 0
	}
	return slices.ContainsFunc(next.Sites, func(site id.Site) bool { return !s.AllowsSite(site) })
}

// CheckSuccessor returns why a running service cannot go from s to next. If it is forced, it may give up directories.
func (s Spec) CheckSuccessor(next Spec, forced bool) error {
	if next.F != s.F {
		return fmt.Errorf("%s runs with another spec, whose `f: %d` cannot be changed in place; back it up, delete it, and restore it with --spec", s.Name, s.F)
	}
	if s.HasInstances() != next.HasInstances() {
		return fmt.Errorf("%s cannot gain or lose `instances` in place; deploy this spec under another name", s.Name)
	}
	return s.checkDirectoriesOf(next, forced)
}

// ReaderKind returns the kind of reader that is run, which may be less than the spec asks for.
func (s Spec) ReaderKind() Readers {
	if !s.RunsReaders() {
		return ReadersNone
	}
	if s.Readers == ReadersLive && s.mayCacheInScratch() {
		return ReadersSnapshot // What a live reader kept there would be a cache that no write reaches.
	}
	return s.Readers
}

// RunsReaders reports whether [Spec.ReaderKind] is any. Every read asks, so it does not copy the spec.
func (s *Spec) RunsReaders() bool {
	return !s.Stopped && s.Readers != ReadersNone && s.Readers != ReadersAuto
}

// CanUsePartialCopies reports whether a reader on a copy that lacks some blocks could answer reads.
func (s Spec) CanUsePartialCopies() bool { return s.RunsReaders() }

// WatchesLocks reports whether the app's file locks hide its work from readers, even if snapshots stand in for those.
func (s Spec) WatchesLocks() bool { return s.Readers == ReadersLive && !s.Stopped }

// ReadersNotice says why ReaderKind is not what the spec asks for, or is empty.
func (s Spec) ReadersNotice() string {
	if s.Readers == ReadersAuto {
		return "With `readers: auto` no copy serves reads, since Driftwell cannot prove that its responses would be right. " +
			"`driftwell check` says which readers you could vouch for."
	}
	if s.Readers != ReadersLive || s.ReaderKind() != ReadersSnapshot {
		return ""
	}
	return "With `scratch`, snapshot readers stand in for live ones, which would keep a stale cache there. Set `readers: snapshot`."
}

// HasWeakReads reports whether the level of any read would let a reader answer it alone.
func (s Spec) HasWeakReads() bool {
	return slices.ContainsFunc(s.Reads, func(r Read) bool { return r.Consistency != consistency.Linearizable })
}

// AnswersAlone reports whether a member that is cut off may go on answering some reads. Without readers, that is a
// primary which has yet to find out that it has been replaced. An instance may answer anything without its service.
func (s Spec) AnswersAlone() bool { return s.HasWeakReads() || s.HasInstances() }

func defaultCaller() []string { return []string{"Cookie", "X-Api-Key"} }

// NamesCaller reports whether the spec has a list of its own, and so vouches that no other header names a caller.
func (i Idempotency) NamesCaller() bool { return !slices.Equal(i.Caller, defaultCaller()) }

// stateCaller sets a list of the spec's own. One that equals the default is stored in lower case, which tells the two
// apart, and names the same headers to nodes of any release.
func (i *Idempotency) stateCaller(names []string) {
	i.Caller = names
	if !i.NamesCaller() {
		for at, name := range names {
			i.Caller[at] = strings.ToLower(name)
		}
	}
}

// MayUndercut reports whether a site that still goes by s could answer, without
// the primary, a request that next treats differently, or could serve a host or a site that next gives up.
func (s Spec) MayUndercut(next Spec) bool {
	alike := slices.EqualFunc(s.Reads, next.Reads, Read.Equal) && slices.Equal(s.Writes, next.Writes) &&
		s.Staleness <= next.Staleness
	losesHost := slices.ContainsFunc(s.Hosts, func(host string) bool { return !slices.Contains(next.Hosts, host) })
	losesHost = losesHost || next.Private && !s.Private
	losesSite := next.IsWidenedBy(s)
	callersAlike := slices.Equal(s.Idempotency.Caller, next.Idempotency.Caller)
	queuesAlike := alike && maps.Equal(s.Queues, next.Queues) && callersAlike
	readsDiffer := !alike || s.movesHome(&next)
	return losesHost || losesSite || !s.Instances.findsAs(next.Instances) || s.AnswersAlone() && readsDiffer ||
		len(s.Queues) > 0 && !queuesAlike
}

// Equal reports whether two specs declare the same service. Where the images
// were read from makes no difference: compare digests for that.
func (s Spec) Equal(other Spec) bool {
	sharesOtherwise := func(c Sidecar) bool { return s.FirstWithImageOf(c.Name) != other.FirstWithImageOf(c.Name) }
	if s.HasContainerSettings() && slices.ContainsFunc(s.Sidecars, sharesOtherwise) {
		return false // The digest does not say which containers share an image.
	}
	s.Image, s.Sidecars = other.Image, slices.Clone(s.Sidecars)
	for i := range min(len(s.Sidecars), len(other.Sidecars)) {
		s.Sidecars[i].Image = other.Sidecars[i].Image
	}
	return reflect.DeepEqual(s, other)
}

// WantsEarlyStart reports whether an app that is slow to start may be started beforehand at its likely successors.
// Off by default, since the app's timers run while its load waits, and may save an empty store. It hides all of a
// start that comes before the first look at the state. Turn it on only for an app that writes nothing until it has
// loaded. See journal/bugs/an-early-start-saved-an-empty-store.md.
func (s Spec) WantsEarlyStart() bool { return s.NoEarlyStart != nil && !*s.NoEarlyStart }
