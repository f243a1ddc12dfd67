package node

import (
	"errors"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/id"
)

// directory is the catalog's mirror as a [gateway.Directory].
type directory struct {
	mirror *catalog.Mirror
	self   id.Node
}

func (d directory) Lookup(host string) (gateway.Service, error) {
	record, err := d.mirror.Lookup(host)
	if errors.Is(err, catalog.ErrUnknownService) {
		err = gateway.ErrUnknownService
	}
	return gateway.Service{
		ID: record.ID, Spec: &record.Spec, Router: record.Router, TokenKey: record.TokenKey,
		Members: record.Members, Primary: record.Primary,
	}, err
}

func (d directory) Sites() map[id.Node]id.Site {
	if !d.mirror.Loaded() {
		return nil
	}
	sites := make(map[id.Node]id.Site)
	for _, node := range d.mirror.Nodes() {
		sites[node.Name] = node.Site
	}
	return sites
}

func (d directory) Draining() bool {
	self, _ := d.mirror.Node(d.self)
	return self.Draining
}
