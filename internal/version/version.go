// Package version decides what a node may write while its cluster is being upgraded.
//
// A cluster has one version. It stays as it is while nodes are upgraded one by one, so that old and new programs
// understand each other and any node can go back to the old one. `driftwell upgrade finish` then raises it, and
// nothing lowers it. Nodes learn of that at different times, so each must read every form from the start.
//
// The package has no I/O, clock or goroutine.
package version

import "sync/atomic"

// Cluster is a cluster's version. It covers all that nodes say to each other, and all that they store.
type Cluster int

// A Feature is a format or a behaviour that nodes may use only from some version on. features.go lists them all.
type Feature struct{ since Cluster }

// Allows reports whether a cluster at this version may use a feature.
func (v Cluster) Allows(f Feature) bool { return v >= f.since }

// A Gate holds the cluster's version, as far as one node knows it. It is safe for concurrent use, and cheap to ask.
// A nil Gate stands for a cluster at [Newest], so a test needs one only to try an upgrade.
type Gate struct{ version atomic.Int64 }

// NewGate returns a gate that is at a version until it is raised.
func NewGate(v Cluster) *Gate {
	g := new(Gate)
	g.Raise(v)
	return g
}

// Version returns the cluster's version. It never falls.
func (g *Gate) Version() Cluster {
	if g == nil {
		return Newest
	}
	return Cluster(g.version.Load())
}

// Allows reports whether a feature may be used now. Once it does, it always will.
func (g *Gate) Allows(f Feature) bool { return g.Version().Allows(f) }

// Raise brings the version up to v. It does nothing if the version is that high already.
func (g *Gate) Raise(v Cluster) {
	for {
		old := g.version.Load()
		if old >= int64(v) || g.version.CompareAndSwap(old, int64(v)) {
			return
		}
	}
}
