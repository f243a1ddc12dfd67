package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/instances"
	"github.com/driftwell/driftwell/internal/spec"
)

// instanceFinder is the node's instances as [gateway.Instances].
type instanceFinder struct {
	*instances.Service
	services directory
}

func (f instanceFinder) Find(ctx context.Context, name, client string, mayCreate bool) (gateway.Service, error) {
	switch record, err := f.Service.Find(ctx, name, client, mayCreate); {
	case errors.Is(err, instances.ErrNone):
		return gateway.Service{}, gateway.ErrUnknownInstance
	case errors.Is(err, instances.ErrBusy):
		return gateway.Service{}, gateway.ErrTooManyKeys
	default:
		return f.describe(&record), err
	}
}

func (f instanceFinder) Again(name string) (gateway.Service, error) {
	f.Refresh(name, time.Second)
	record, ready := f.Known(name)
	if !ready {
		return gateway.Service{}, gateway.ErrUnknownInstance
	}
	return f.describe(&record), nil
}

func (f instanceFinder) describe(record *catalog.Service) gateway.Service {
	svc := f.services.describe(record)
	parent, _ := f.Catalog.Service(id.ParentOf(record.ID.Name))
	svc.Parent = &parent.Spec
	return svc
}

// mayOrderFirst returns an error for the host of a key that a stranger may have chosen. An authority gives a whole
// domain only a few certificates a week.
func (n *node) mayOrderFirst(host string) error {
	host = spec.CanonicalHost(host)
	parent, _ := n.catalog.LookupShared(host)
	if !parent.Spec.Instances.ByHost() || !parent.Spec.IsAbove(host, n.catalog.Domain()) {
		return nil
	}
	key, above, _ := strings.Cut(host, ".")
	if parent.Spec.Instances.Create != spec.CreateExplicit {
		return fmt.Errorf("any client can make an instance under %s, so that needs a wildcard certificate", above)
	}
	_, err := n.instances.Find(context.Background(), id.InstanceOf(parent.ID.Name, key), "certificates", false)
	return err
}

// readDiskID returns the node's [catalog.Node.Disk]. One that cannot be read or saved only makes the disk seem new.
func (n *node) readDiskID() string {
	path, fresh := filepath.Join(n.Dir, "disk-id"), rand.Text()
	if saved, err := disk.ReadWhole(disk.OS{}, path); err == nil && len(saved) == len(fresh) && utf8.Valid(saved) {
		return string(saved)
	}
	if err := disk.WriteWhole(disk.OS{}, path, []byte(fresh)); err != nil {
		n.Logger.Warn("saving the disk's ID", "error", err)
	}
	return fresh
}
