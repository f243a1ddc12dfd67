// Package endorse is the rule by which a gateway confirms a primary, so that the primary need not (I9).
//
// When a read arrives, the gateway asks the voters whom they follow, and sends the read meanwhile. The primary takes
// a [Claim] before it reads, and returns that with the response. The gateway shows the response only if the voters'
// [Endorsement]s confirm the claim.
//
// # Why that is linearizable
//
// The first leader after the claim's needs the votes of a quorum, which has a voter in common with any quorum that
// confirms the claim. A voter leaves its term before its vote leaves, and never returns to it under the same ID (I8).
// That voter was still in the claim's term after the read had arrived, so no later leader had been elected by then.
// The claim's leader therefore knew of every entry that any member had applied when the read arrived.
// Neither the order of the replies nor any clock matters.
//
// lease.go has a second rule, which saves that trip by trusting one of two clocks.
//
// The package is pure.
package endorse

import (
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// Lead names one leader's term.
type Lead struct {
	// History is the digest of the group's latest restart. IDs and terms can be the same in two histories.
	History uint64
	Term    id.Term
	Leader  id.Member
}

// Voter is a member, under the ID that it votes with.
type Voter struct {
	ID   id.Member
	Node id.Node
}

// Endorsement says whom a member followed at one moment. The zero value confirms nothing.
type Endorsement struct {
	Of Lead
	By Voter
}

// Claim is what a leader that has committed in its term says of itself.
type Claim struct {
	Lead
	// Configurations has the voters of the committed configuration, and of each that is pending.
	Configurations [][]Voter
	// QuorumTrip is how long the leader would take to confirm itself. It is only a hint.
	QuorumTrip time.Duration
}

// ConfirmedBy reports whether the leader and those that endorse it are a quorum of each configuration.
// The claim and the endorsements must all have been asked for after the read arrived.
func (c *Claim) ConfirmedBy(endorsements []Endorsement) bool {
	for _, voters := range c.Configurations {
		agreed := 0
		for _, voter := range voters {
			if voter.ID == c.Leader || slices.Contains(endorsements, Endorsement{Of: c.Lead, By: voter}) {
				agreed++
			}
		}
		if agreed < Quorum(voters) {
			return false
		}
	}
	return len(c.Configurations) > 0 && c.Term != 0
}

// Quorum returns how many of the voters are a majority.
func Quorum(voters []Voter) int { return len(voters)/2 + 1 }

// Code reads or writes a claim.
func (c *Claim) Code(codec wire.Codec) {
	codec.Record(func(codec wire.Codec) {
		c.CodeLead(codec)
		wire.List(codec, &c.Configurations, func(voters *[]Voter) {
			wire.List(codec, voters, func(v *Voter) { v.code(codec) })
		})
		wire.Signed(codec, &c.QuorumTrip)
		codec.EndTagged()
	})
}

// Code reads or writes an endorsement.
func (e *Endorsement) Code(codec wire.Codec) {
	e.Of.CodeLead(codec)
	e.By.code(codec)
}

// CodeService reads or writes the service that a question is about.
func CodeService(c wire.Codec, service *id.Service) {
	wire.Text(c, &service.Name)
	wire.Number(c, &service.Incarnation)
}

// CodeLead reads or writes a lead.
func (l *Lead) CodeLead(codec wire.Codec) {
	wire.Number(codec, &l.History)
	wire.Number(codec, &l.Term)
	wire.Number(codec, &l.Leader)
}

func (v *Voter) code(codec wire.Codec) {
	wire.Number(codec, &v.ID)
	wire.Text(codec, &v.Node)
}
