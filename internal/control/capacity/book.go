package capacity

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

// Lease is how long a reservation lasts unless it is asked for again. It bounds what a lost node or message can tie up.
const Lease = 30 * time.Second

// maxReservations bounds the moves that arrive at a node at once.
const maxReservations = 4

// Ticket names one attempt at a move.
type Ticket struct {
	From, Target id.Node
	Service      string
	// At is when From chose the move, by its own clock. It is only compared for equality.
	At time.Duration
}

// Ask requests room at a node, or renews a reservation. It may be lost, repeated or late.
type Ask struct {
	Ticket Ticket
	// Old is what the service already puts on the target's account, and New what it would after the move.
	Old, New Charge
	// Bid is the most by which the target's price may rise for the move still to pay.
	Bid float64
}

// Book holds the room that a node has promised. The zero Book is empty, as after a restart.
type Book struct{ held []reservation }

type reservation struct {
	Ask
	until time.Duration
	// arrived keeps the ticket until it expires, so that a renewal which was on its way books nothing twice.
	arrived bool
}

// Reserve answers an ask. It judges by the node's own account and its book, and not by the asker's stale view.
func (b *Book) Reserve(now time.Duration, own Account, ask Ask) (granted bool) {
	own = b.Account(now, own)
	if i := slices.IndexFunc(b.held, func(r reservation) bool { return r.Ticket == ask.Ticket }); i >= 0 {
		b.held[i].until = now + Lease
		return true
	}
	open := 0
	for _, r := range b.held {
		if !r.arrived {
			open++
		}
	}
	granted = open < maxReservations && own.rise(ask.Old, ask.New) <= ask.Bid
	if granted {
		b.held = append(b.held, reservation{Ask: ask, until: now + Lease})
	}
	return granted
}

// Expected returns what a service was said to use, by the latest ask that has yet to expire.
func (b *Book) Expected(service string) (uses Resources) {
	for _, r := range b.held {
		if r.Ticket.Service == service {
			uses = r.New.Uses
		}
	}
	return uses
}

// Arrived ends a service's reservations, because its use now counts in the node's own account, or never will.
func (b *Book) Arrived(service string) {
	for i, r := range b.held {
		b.held[i].arrived = r.arrived || r.Ticket.Service == service
	}
}

// Account returns a copy of the node's own account with the reservations added. That is what the node publishes.
func (b *Book) Account(now time.Duration, own Account) Account {
	b.held = slices.DeleteFunc(b.held, func(r reservation) bool { return now >= r.until })
	own.Inherits = slices.Clone(own.Inherits)
	for _, r := range b.held {
		if r.arrived {
			continue
		}
		own.Reserved = own.Reserved.Plus(1, r.New.Uses).Plus(-1, r.Old.Uses)
		own.Inherits = inherit(inherit(own.Inherits, -1, r.Old), 1, r.New)
	}
	return own
}
