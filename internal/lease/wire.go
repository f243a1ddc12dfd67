package lease

import (
	"context"
	"slices"

	"github.com/driftwell/driftwell/internal/endorse"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/wire"
)

const (
	// methodPromise takes a promiseRequest, and returns an [endorse.Endorsement].
	methodPromise = "lease.promise"
	// methodCheck takes a checkRequest, and returns an [endorse.Check].
	methodCheck = "lease.check"
	// maxVoters bounds the questions that one check can cause. No group's configurations have nearly so many.
	maxVoters = 256
)

type promiseRequest struct {
	service id.Service
	lead    endorse.Lead
}

func (r *promiseRequest) code(c wire.Codec) {
	endorse.CodeService(c, &r.service)
	r.lead.CodeLead(c)
}

type checkRequest struct {
	service id.Service
	claim   endorse.Claim
}

func (r *checkRequest) code(c wire.Codec) {
	endorse.CodeService(c, &r.service)
	r.claim.Code(c)
	if c.R != nil && len(slices.Concat(r.claim.Configurations...)) > maxVoters {
		c.R.Fail()
	}
}

func (k *Keeper) servePromise(_ context.Context, _ id.Node, data []byte) ([]byte, error) {
	var req promiseRequest
	if err := wire.Decode(data, req.code); err != nil {
		return nil, err
	}
	promised := k.promise(req.service, req.lead)
	return wire.Encode(promised.Code), nil
}

func (k *Keeper) serveCheck(_ context.Context, _ id.Node, data []byte) ([]byte, error) {
	var req checkRequest
	if err := wire.Decode(data, req.code); err != nil {
		return nil, err
	}
	check := k.check(req.service, &req.claim)
	return wire.Encode(check.Code), nil
}

// call gives up when a lease would have run out, since a later reply is of no use.
func (k *Keeper) call(to id.Node, method string, request, reply func(wire.Codec)) error {
	ctx, cancel := context.WithTimeout(context.Background(), endorse.LeaseDuration)
	defer cancel()
	data, err := k.cfg.Network.Call(ctx, to, method, wire.Encode(request))
	if err != nil {
		return err
	}
	return wire.Decode(data, reply)
}
