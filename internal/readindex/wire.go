package readindex

import (
	"context"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

// Both methods are binary, since a busy node answers thousands of calls a second.
const (
	// methodEndorsements takes a list of services, and returns an endorsement for each.
	methodEndorsements = "replica.endorsements"
	// methodClaimedIndex is [Method] for an asker that confirms the primary itself.
	methodClaimedIndex = "replica.claimed-index"
	// maxServices bounds one question.
	maxServices = 1024
)

// Members is a node's side of a [Confirmer]'s calls.
type Members interface {
	// Endorsement says whom the node's member follows. It must not block.
	Endorsement(id.Service) endorse.Endorsement
	// ClaimedIndex returns an index that counts only once the claim is confirmed, or is confirmed if there is none.
	ClaimedIndex(context.Context, id.Service) (Index, *endorse.Claim, error)
}

// Handler is the part of a mesh that answers calls.
type Handler interface {
	Handle(method string, fn func(ctx context.Context, from id.Node, req []byte) ([]byte, error))
}

// Register lets other nodes' Confirmers reach members.
func Register(mesh Handler, members Members) {
	mesh.Handle(methodEndorsements, func(_ context.Context, _ id.Node, req []byte) ([]byte, error) {
		var services serviceList
		if err := wire.Decode(req, services.code); err != nil {
			return nil, err
		}
		reply := make(endorsementList, len(services))
		for i, service := range services {
			reply[i] = members.Endorsement(service)
		}
		return wire.Encode(reply.code), nil
	})
	mesh.Handle(methodClaimedIndex, func(ctx context.Context, _ id.Node, req []byte) (_ []byte, err error) {
		var service id.Service
		if err := wire.Decode(req, func(c wire.Codec) { endorse.CodeService(c, &service) }); err != nil {
			return nil, err
		}
		var reply claimedIndex
		reply.index, reply.claim, err = members.ClaimedIndex(ctx, service)
		if err != nil {
			return nil, err
		}
		return wire.Encode(reply.code), nil
	})
}

type serviceList []id.Service

func (l *serviceList) code(c wire.Codec) {
	wire.List(c, (*[]id.Service)(l), func(service *id.Service) { endorse.CodeService(c, service) })
	if c.R != nil && len(*l) > maxServices {
		c.R.Fail()
	}
}

type endorsementList []endorse.Endorsement

func (l *endorsementList) code(c wire.Codec) {
	wire.List(c, (*[]endorse.Endorsement)(l), func(e *endorse.Endorsement) { e.Code(c) })
}

type claimedIndex struct {
	index Index
	claim *endorse.Claim // nil if the primary has confirmed itself
}

func (x *claimedIndex) code(c wire.Codec) {
	wire.Number(c, &x.index.Version)
	wire.List(c, &x.index.Copies, func(node *id.Node) { wire.Text(c, node) })
	confirmed := x.claim == nil
	c.Flags(&confirmed)
	if confirmed {
		return
	}
	if c.R != nil {
		x.claim = new(endorse.Claim)
	}
	x.claim.Code(c)
}
