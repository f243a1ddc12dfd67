package node

import (
	"context"
	"errors"
	"time"

	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/instances"
)

// instanceFinder is the node's instances as [gateway.Instances].
type instanceFinder struct{ *instances.Service }

func (f instanceFinder) Find(ctx context.Context, name, client string, mayCreate bool) (gateway.Service, error) {
	switch record, err := f.Service.Find(ctx, name, client, mayCreate); {
	case errors.Is(err, instances.ErrNone):
		return gateway.Service{}, gateway.ErrUnknownInstance
	case errors.Is(err, instances.ErrBusy):
		return gateway.Service{}, gateway.ErrTooManyKeys
	default:
		return directory{mirror: f.Catalog}.describe(&record), err
	}
}

func (f instanceFinder) Again(name string) (gateway.Service, error) {
	f.Refresh(name, time.Second)
	record, ready := f.Known(name)
	if !ready {
		return gateway.Service{}, gateway.ErrUnknownInstance
	}
	return directory{mirror: f.Catalog}.describe(&record), nil
}
