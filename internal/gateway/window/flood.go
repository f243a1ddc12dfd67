package window

import "time"

const (
	// A client is a flood once it has sent floodLead more requests than all others, counting no further than mostLead.
	floodLead, mostLead = 16, 64
	// The others may then have a delay of besideFlood, since it is the flood that has to give way.
	besideFlood = 250 * time.Millisecond
	// Without another client for aloneAfter there is nobody to protect, and the one may be a load balancer.
	aloneAfter = 10 * time.Second
)

// flood finds the client that sends most of all requests, if one does. Such a client fills only part of the window, and
// so gives way to the clients of other gateways too.
type flood struct {
	client      string
	lead        int
	othersUntil time.Duration
}

func (f *flood) note(now time.Duration, client string) {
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

func (f *flood) exists(now time.Duration) bool { return f.lead >= floodLead && now < f.othersUntil }

func (f *flood) isFrom(now time.Duration, client string) bool {
	return f.exists(now) && client == f.client
}
