package line

import "time"

const (
	// A client is a flood once it has sent floodLead more requests than all others, counting no further than mostLead.
	floodLead, mostLead = 16, 64
	// Without another client for aloneAfter there is nobody to protect, and the one may be a load balancer.
	aloneAfter = 10 * time.Second
)

// Flood finds the client that sends most of all requests, if one does. The zero value is ready.
type Flood struct {
	client      string
	lead        int
	othersUntil time.Duration
}

// Note counts a request as it arrives.
func (f *Flood) Note(now time.Duration, client string) {
	switch {
	case client == f.client:
		f.lead = min(f.lead+1, mostLead)
	case f.client == "":
		f.client = client
	default:
		f.lead, f.othersUntil = f.lead-1, now+aloneAfter
		if f.lead <= 0 {
			f.client, f.lead = client, 1
		}
	}
}

// Exists reports whether there is such a client, and others beside it.
func (f *Flood) Exists(now time.Duration) bool { return f.lead >= floodLead && now < f.othersUntil }

// Client returns that client.
func (f *Flood) Client() string { return f.client }

// IsFrom reports whether a client is the flood.
func (f *Flood) IsFrom(now time.Duration, client string) bool {
	return f.Exists(now) && client == f.client
}

// IsBeside reports whether another client is.
func (f *Flood) IsBeside(now time.Duration, client string) bool {
	return f.Exists(now) && client != f.client
}
