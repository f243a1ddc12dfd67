package node

import (
	"errors"
	"slices"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/gateway"
	"github.com/driftwell/driftwell/internal/id"
)

// errAlone keeps a node from denying a service that was deployed without it.
var errAlone = errors.New("this node is cut off, so its list of services may be out of date")

// directory is the catalog's mirror as a [gateway.Directory].
type directory struct {
	mirror *catalog.Mirror
	self   id.Node
	alive  func(id.Node) bool
}

func (d directory) Lookup(host string) (gateway.Service, error) {
	record, err := d.mirror.Lookup(host)
	if errors.Is(err, catalog.ErrUnknownService) {
		err = gateway.ErrUnknownService
		if d.alone() {
			err = errAlone
		}
	}
	return gateway.Service{
		ID: record.ID, Release: record.Release, Spec: &record.Spec, Router: record.Router, TokenKey: record.TokenKey,
		Members: record.Members, Primary: record.Primary,
	}, err
}

// alone reports whether there are other nodes, and none of them answers.
func (d directory) alone() bool {
	nodes := d.mirror.Nodes()
	return len(nodes) > 1 && !slices.ContainsFunc(nodes, func(n catalog.Node) bool { return n.Name != d.self && d.alive(n.Name) })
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
	return self.Draining || d.mirror.Revoked(d.self)
}
