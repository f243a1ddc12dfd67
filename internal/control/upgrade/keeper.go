// Package upgrade keeps the cluster's version on one node, and raises it at an operator's word.
//
// The version is in the catalog and on every node's disk, and each of them only ever raises its own. A node compares
// with the catalog whenever it connects, and with its peers for as long as its program knows a higher version. So a
// node that was away or has a new disk catches up, and so does a catalog that was restored or rebuilt.
//
// The caller of [Keeper.Run] owns the one goroutine.
package upgrade

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
	"github.com/driftwell/driftwell/internal/version"
)

const (
	// methodCompare takes the caller's version, and returns the callee's once it has learnt that.
	methodCompare = "upgrade.compare"
	// comparePause is how long a node that may have missed the end of an upgrade waits between two peers.
	comparePause = time.Second
	peerTimeout  = 5 * time.Second
)

// Config holds the parts of a node that a [Keeper] works with.
type Config struct {
	// RegisterPatience is how long Finish waits for a node that is up with the new program to tell the catalog so.
	RegisterPatience time.Duration
	// Peers has the gate that the Keeper raises.
	Peers *peer.Mesh
	// Save puts a version on the node's disk, from which the gate starts next time.
	Save func(version.Cluster) error
	// Outdated, if set, is told that the cluster has left this program behind. It should end the process.
	Outdated func(error)
	Logger   *slog.Logger
}

// Keeper is one node's knowledge of the cluster's version. It is safe for concurrent use.
type Keeper struct {
	config Config

	mu    sync.Mutex
	saved version.Cluster
}

// NewKeeper returns a Keeper, which at once answers its peers.
func NewKeeper(config Config) *Keeper {
	k := &Keeper{config: config, saved: config.Peers.Gate().Version()}
	peer.HandleJSON(config.Peers, methodCompare, k.answerCompare)
	return k
}

// Version returns the cluster's version, as far as this node knows it.
func (k *Keeper) Version() version.Cluster { return k.config.Peers.Gate().Version() }

// Learn takes a version that the cluster has reached. It fails only if this program is too old for that.
func (k *Keeper) Learn(v version.Cluster) error {
	if v > version.Newest {
		err := fmt.Errorf("the cluster is at version %d, and this program knows none past %d: upgrade this node",
			v, version.Newest)
		if k.config.Outdated != nil {
			k.config.Outdated(err)
		}
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if v <= k.saved {
		return nil
	}
	// The disk comes first, so that an older program refuses the directory before it holds any new form. If the
	// disk fails, the gate opens all the same, since peers send the new forms anyway.
	if err := k.config.Save(v); err != nil {
		k.config.Logger.Warn("the cluster's version was not saved, and will be tried again", "error", err)
	} else {
		k.saved = v
	}
	if v > k.Version() {
		k.config.Peers.RaiseVersion(v)
		k.config.Logger.Info("the cluster has a new version, and refuses older programs from now on", "version", v)
	}
	return nil
}

func (k *Keeper) answerCompare(_ context.Context, _ id.Node, theirs version.Cluster) (version.Cluster, error) {
	err := k.Learn(theirs)
	return k.Version(), err
}

// Run compares with one live peer after another, until the newest version is on the disk or ctx ends.
func (k *Keeper) Run(ctx context.Context, nodes func() []catalog.Node) {
	for !k.hasSavedNewest() && notify.Sleep(ctx, comparePause) {
		_ = k.Learn(k.Version()) // in case the disk has refused it
		live := slices.DeleteFunc(catalog.Names(nodes()), func(node id.Node) bool { return !k.canCompareWith(node) })
		if len(live) > 0 {
			k.compare(ctx, []id.Node{live[rand.N(len(live))]})
		}
	}
}

func (k *Keeper) hasSavedNewest() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.saved == version.Newest
}

func (k *Keeper) canCompareWith(node id.Node) bool {
	return k.config.Peers.Alive(node) && k.config.Peers.Speaks(node) > k.Version()
}

// compare leaves this node and each of the others at the higher of their versions, and returns what those said.
func (k *Keeper) compare(ctx context.Context, nodes []id.Node) map[id.Node]version.Cluster {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	said := map[id.Node]version.Cluster{}
	for _, r := range peer.CallAll[version.Cluster](ctx, k.config.Peers, nodes, methodCompare, k.Version()) {
		if r.Err == nil && k.Learn(r.Value) == nil {
			said[r.Node] = r.Value
		}
	}
	return said
}
