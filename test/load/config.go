// Package load plays the customers of a booking app, and records every attempt
// that they make, for package check to judge. It sees nothing but HTTP.
//
// The load is open loop: requests arrive at random times at the rate asked for,
// however slow the answers are. Each is made by a client that has one request in
// flight at a time and carries a session token. A run opens with one write. It
// closes with another, retries of old requests, a read of every stall, a read
// at every gateway, and a listing of every booking since the first.
//
// Clients may also hold streams open (see [Streams]) and make queued writes (see [Mix]).
//
// Other writers may use the service at the same time, other runs included.
//
// A Run owns its goroutines: one that paces arrivals, one for each request in
// flight, one health probe for each gateway, a few for each stream, and one that
// writes the record. All have ended when Finish returns.
package load

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"syscall"
	"time"
)

// A Gateway is one address at which the service answers.
type Gateway struct {
	Site string
	URL  string // such as http://127.0.0.1:7001
}

// Config describes a run. Zero values stand for the defaults in parentheses.
type Config struct {
	Gateways []Gateway
	Host     string // the service's name
	Path     string // where to save the record

	// Level (linearizable) and Staleness are the service's. The clients behave
	// the same at every level; these tell the checker what was promised.
	Level     string
	Staleness time.Duration
	// Bare says that the addresses are the app's own. It makes no promises about
	// keys, so no write is sent twice unless the connection was refused.
	Bare bool

	// Rate is requests a second over all sites, shared evenly.
	Rate float64
	// Demand, if set, replaces Rate with a site's rate at a time into the run.
	Demand func(site string, at time.Duration) float64
	// Mix (DefaultMix) says how clients behave.
	Mix Mix
	// RealBrowsers (none) is the share of clients that are browsers in all that they send and keep. They know the
	// service as Home (Host.localhost), send a browser's headers, and have no session but their cookies.
	RealBrowsers float64
	Home         string
	// Streams (none) are held open beside the ordinary load.
	Streams Streams
	// Queue asks what `driftwell queue` says. A mix with queued writes needs it.
	Queue func() (Queue, error)
	// Seed (random) fixes when requests arrive and what they ask for.
	Seed uint64

	// Patience (30 s) is how long a client keeps trying one request.
	Patience time.Duration
	// AttemptTimeout (5 s) is how long it waits for one answer.
	AttemptTimeout time.Duration
	// Impatient makes clients behave like real ones. They abandon an attempt after
	// 0.3 to 3 s and retry with the same key, often at another site. Most wait as
	// long as Retry-After says, and some ignore it.
	Impatient bool
	// MaxInFlight (two thirds of the limit on open files, and at most 30,000)
	// bounds sockets and memory. Requests that arrive beyond it are recorded as
	// never sent, and their wait is infinite.
	MaxInFlight int

	// Dial (TCP) connects to a gateway. With another network, arrivals are timed by Go's own timers, which synctest can fake.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
}

// A Mix gives the probability of each thing that clients do.
type Mix struct {
	Writes         float64 // of all requests
	ReadAfterWrite float64 // a write's client reads the stall at once; these count towards the rate
	Rereads        float64 // a read's client repeats it at once at any site; so do these
	Boards         float64 // a read covers several stalls
	Hops           float64 // a request's client was last at another site
	Browsers       float64 // a client keeps cookies instead of sending the header
	Unkeyed        float64 // a write has no Idempotency-Key
	Twins          float64 // a keyed write is sent to two gateways at once

	// The rest are left out of the waits.
	Reckless float64 // a request ignores the health check, and is never retried
	Invalid  float64 // a write is one that the app turns down
	Forged   float64 // a read has a damaged token
	Replays  float64 // a write is accompanied by a retry of some old one
	Reuses   float64 // a write is accompanied by the misuse of some old key

	// The spec must queue [AlwaysRoute] and [FallbackRoute] for these.
	Queued    float64 // a write goes to one of those routes
	Fallbacks float64 // a queued write goes to the second
	Rivals    float64 // a queued write's key is used at the same time for another, at any site
	Inquiries float64 // a 202 is soon followed up at its Location, by its caller and by a stranger
}

// DefaultMix exercises every promise within a few thousand requests.
var DefaultMix = Mix{
	Writes: 0.2, ReadAfterWrite: 0.5, Rereads: 0.03, Boards: 0.1, Hops: 0.05, Browsers: 0.1, Unkeyed: 0.1,
	Twins: 0.03, Reckless: 0.03, Invalid: 0.01, Forged: 0.002, Replays: 0.03, Reuses: 0.01,
}

func (c Config) withDefaults() (Config, error) {
	if len(c.Gateways) == 0 || c.Path == "" || (c.Rate <= 0 && c.Demand == nil) {
		return c, errors.New("a run needs gateways, a path for its record, and a rate")
	}
	c.Host = cmp.Or(c.Host, "localhost")
	c.Home = cmp.Or(c.Home, c.Host+".localhost")
	c.Level = cmp.Or(c.Level, "linearizable")
	c.Mix = cmp.Or(c.Mix, DefaultMix)
	c.Seed = cmp.Or(c.Seed, rand.Uint64())
	c.Patience = cmp.Or(c.Patience, 30*time.Second)
	c.AttemptTimeout = cmp.Or(c.AttemptTimeout, 5*time.Second)
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return c, err
	}
	c.MaxInFlight = cmp.Or(c.MaxInFlight, int(min(files.Cur/3*2, 30_000)))
	if c.Bare {
		c.Mix.Unkeyed, c.Mix.Forged = 1, 0
	}
	return c, nil
}
