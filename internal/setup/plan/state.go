// Package plan decides what `driftwell cluster create` does next, from what it has found on each machine.
//
// The command keeps no record of its progress. Each run looks at the machines, and [State.Next] names the first thing
// that they lack, so a run goes on from wherever an earlier one failed. The package promises that:
//   - nothing changes until every machine has been examined, and none has been refused;
//   - no process starts until all the founders hold their credentials, and none is given a founder's afterwards,
//     since those say that an empty catalog is new;
//   - a running machine is restarted only by itself, and only once the cluster has settled since the last start;
//   - a machine's flags are written once, and then change only where an option asks for it.
//
// It has no I/O, clock or goroutine.
package plan

import (
	"net/netip"
	"slices"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/version"
)

// State is all that one run knows.
type State struct {
	Wish     Wish
	Home     Home
	Machines []Machine
	// Cluster is nil until the cluster has answered.
	Cluster *Cluster

	examined, surveyed bool
	// awaited and settled are as of the last start of a process.
	awaited, settled bool
}

// Wish is what the operator asks for.
type Wish struct {
	Program Build
	// Domain may be empty, unless the cluster is new.
	Domain string
	// Flags are set on every machine.
	Flags []Flag
	// Variables, unless nil, replace those by which nodes enter the archive's store. They are secret.
	Variables map[string]string
	// Roots, unless empty, are the certificates for [RootsPath].
	Roots string
}

// Home is the operator's directory.
type Home struct {
	Dir string
	// Authority is a hash of the authority's certificate, and empty if there is no cluster yet.
	Authority string
	// Founding is set until the founders may start.
	Founding bool
	// Listed are the nodes in the client's configuration. While Founding is set, they are the founders.
	Listed  []Place
	Revoked []id.Node
}

// Place is a node and its address.
type Place struct {
	Node    id.Node
	Address netip.Addr
}

// Machine is one that the operator has named.
type Machine struct {
	// Destination is how the operator named it to ssh.
	Destination string
	// Name and Site are what it gets if it is new. IsNamed and IsSited say whether the operator chose them.
	Name             id.Node
	Site             id.Site
	IsNamed, IsSited bool
	// Address is where others reach it. Local is that of its own interface, which differs behind NAT.
	Address, Local netip.Addr
	Found
}

// Found is what a machine holds.
type Found struct {
	// Authority is as in [Home]. A machine has it before its credentials are whole.
	Authority string
	// Node is the name in its credentials, once they are whole.
	Node id.Node
	// Joined has the defaults of its flags, which it got with those.
	Joined []Flag
	// HasData is set if a node or a catalog has stored anything.
	HasData bool
	// Program is the one that the units would start. IsPackaged is set if that belongs to the Debian package.
	Program    Build
	IsPackaged bool
	// HasUnits is set if they are those of [Wish.Program].
	HasUnits              bool
	Files                 Files
	NodeUnit, CatalogUnit Unit
}

// Files are the contents of those that configure a machine. One that is empty does not exist.
type Files struct {
	// Node may hold secrets.
	Node, Catalog Env
	Roots         string
}

// Unit is the state of a systemd unit.
type Unit struct {
	Enabled bool
	// Running is false for one that keeps failing.
	Running bool
	// Stale is set if it was started before its program, unit or flags last changed.
	Stale bool
}

// Build identifies a program. It is zero if there is none.
type Build struct {
	// Version is as in 1.2.3+commit.
	Version string
	// Committed is zero if it is not known.
	Committed time.Time
	SHA256    string
}

// Cluster is what the nodes say of themselves.
type Cluster struct {
	Version version.Cluster
	Nodes   []Node
	Revoked []id.Node
	// Catalog names the members of that.
	Catalog []string
}

// Node is one of the cluster's, whether or not the operator has named its machine.
type Node struct {
	Place
	Site    id.Site
	Version string
	Up      bool
}

// IsMember reports whether the machine has whole credentials.
func (m Machine) IsMember() bool { return m.Node != "" }

// NodeName is the name that the machine has, or will have.
func (m Machine) NodeName() id.Node {
	if m.IsMember() {
		return m.Node
	}
	return m.Name
}

// flag returns the value that a member's node runs with.
func (m Machine) flag(name string) string {
	value, _ := lookUp(slices.Concat(m.Joined, m.Files.Node.Flags()), name)
	return value
}

func (h Home) lists(node id.Node) bool {
	return slices.ContainsFunc(h.Listed, func(p Place) bool { return p.Node == node })
}
