package inquiry_test

import (
	"context"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/driftwell/driftwell/internal/consensus/group"
	"github.com/driftwell/driftwell/internal/consensus/wal"
	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/disk/crashdisk"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer/peertest"
	"github.com/driftwell/driftwell/internal/replica/inquiry"
)

var shop = id.Service{Name: "shop", Incarnation: 1}

// node is what one node knows. It cannot reach the catalog unless that is set.
type node struct {
	mirror       catalog.Service
	lists        []id.Node
	catalog      bool
	connectedFor time.Duration
	brokenLog    bool
	// rebuilt says that the catalog has lost the record.
	rebuilt bool
	// damagedCache has left its mirror without some records.
	damagedCache bool
	// saved is what its member of shop keeps beside its log.
	saved string
}

func (n node) Service(string) (catalog.Service, bool) { return n.mirror, true }
func (n node) ListsNodesFor(id.Service) bool          { return !n.damagedCache }
func (n node) UpFor() time.Duration                   { return n.connectedFor }
func (n node) Revoked(name id.Node) bool              { return name == "revoked" }

func (n node) FetchStored(context.Context, string) (catalog.Service, error) {
	if !n.catalog {
		return catalog.Service{}, catalog.ErrUnavailable
	}
	if n.rebuilt {
		return catalog.Service{}, catalog.ErrSealed
	}
	return n.mirror, nil
}

func (n node) Nodes() (nodes []catalog.Node) {
	for _, name := range append(slices.Clone(n.lists), "a", "b") {
		nodes = append(nodes, catalog.Node{Name: name})
	}
	return nodes
}

func (n node) log() (*wal.WAL, error) {
	if n.brokenLog {
		return nil, syscall.EIO
	}
	logs, err := wal.Open(crashdisk.New(1), "wal", wal.Options{})
	if err == nil && n.saved != "" {
		err = logs.Log(shop.String()).SetState([]byte(n.saved))
	}
	return logs, err
}

// wordInTerm7 is the state of a member that has stored an operator's word, and nothing else.
const wordInTerm7 = "\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x20\x07"

func TestWhatAnInquiryFinds(t *testing.T) {
	moved := catalog.Service{ID: shop, Members: []id.Node{"x"}, Voting: catalog.Voting{Voters: []id.Node{"x"}, Index: 9, Term: 2}}
	latest := moved.Voting.Lineage()
	damaged, bereft := node{damagedCache: true}, node{damagedCache: true, catalog: true, rebuilt: true, connectedFor: time.Hour}
	// Node a asks. Node c is connected to it, and on nobody's list.
	for name, test := range map[string]struct {
		a, b, c node
		want    group.Findings
	}{
		"a node that is not listed is asked too": {
			c: node{mirror: moved}, want: group.Findings{Latest: latest, Contacts: moved.Members, Answered: 3},
		},
		"a node that only another lists is silent, unless it is revoked": {
			b: node{lists: []id.Node{"d", "revoked"}}, want: group.Findings{Silent: []id.Node{"d"}, Answered: 3},
		},
		"a node that cannot read its log is silent": {
			b: node{brokenLog: true}, want: group.Findings{Silent: []id.Node{"b"}, Answered: 2},
		},
		"a recorded voter that is not listed is silent": {
			a:    node{mirror: moved, catalog: true, connectedFor: time.Hour},
			want: group.Findings{Latest: latest, Contacts: moved.Members, Silent: moved.Members, Answered: 3, CatalogRead: true, RecordedVoters: moved.Members},
		},
		"a catalog that has just started is not believed": {
			a: node{mirror: catalog.Service{ID: shop}, catalog: true, connectedFor: time.Second}, b: node{connectedFor: time.Second},
			want: group.Findings{CatalogRead: true, CatalogYoung: true, Answered: 3},
		},
		"another node may know that the catalog has been up for longer": {
			a: node{mirror: catalog.Service{ID: shop}, catalog: true}, b: node{connectedFor: time.Hour}, want: group.Findings{CatalogRead: true, Answered: 3},
		},
		"nodes cannot be counted without a whole list": {
			a: bereft, b: damaged, c: damaged, want: group.Findings{CatalogRead: true, NodesUnknown: true, Answered: 3},
		},
		"another node's whole list will do": {
			a: bereft, b: node{lists: []id.Node{"d"}}, c: damaged, want: group.Findings{CatalogRead: true, Silent: []id.Node{"d"}, Answered: 3},
		},
		"a word that one node has stored is reported": {
			b: node{saved: wordInTerm7}, want: group.Findings{WordIn: 7, Answered: 3},
		},
		"a later incarnation outweighs any configuration": {
			b: node{mirror: catalog.Service{ID: id.Service{Name: shop.Name, Incarnation: 2}}}, c: node{mirror: moved}, want: group.Findings{Ended: true, Answered: 3},
		},
	} {
		t.Run(name, func(t *testing.T) { // Side by side, their handshakes would starve each other's heartbeats.
			cluster, services := peertest.New(t, "a", "b", "c"), map[id.Node]*inquiry.Service{}
			for name, n := range map[id.Node]node{"a": test.a, "b": test.b, "c": test.c} {
				services[name] = inquiry.New(cluster.Mesh(name), n, n.log)
				t.Cleanup(services[name].Stop)
			}
			found := make(chan group.Findings, 1)
			services["a"].Inquire(shop, func(f group.Findings) { found <- f })
			got := <-found
			if len(got.Silent) == 0 {
				got.Silent = nil
			}
			if !reflect.DeepEqual(got, test.want) {
				t.Errorf("got %+v, want %+v", got, test.want)
			}
		})
	}
}
