package capacity

import (
	"slices"

	"github.com/driftwell/driftwell/internal/id"
)

// Hardware says what a node runs on, so that nodes which run on the same can tell.
type Hardware struct {
	// Machine is the same for the nodes on one running kernel. Zero is a machine that no other node shares.
	Machine uint64
	// CPUs has a bit for each processor that the node may use, and Disk numbers its filesystem.
	CPUs []byte
	Disk uint64
	// OwnMemory is set if the node has a limit of its own, below what the machine has.
	OwnMemory bool
}

// Sharing returns what each node has in common with any other.
func Sharing(nodes map[id.Node]Hardware) map[id.Node]Shared {
	byMachine, shared := map[uint64][]id.Node{}, map[id.Node]Shared{}
	for node, h := range nodes {
		if h.Machine != 0 {
			byMachine[h.Machine] = append(byMachine[h.Machine], node)
		}
	}
	for _, together := range byMachine {
		for _, node := range together {
			own := nodes[node]
			withAny := func(shares func(Hardware) bool) bool {
				return slices.ContainsFunc(together, func(o id.Node) bool { return o != node && shares(nodes[o]) })
			}
			shared[node] = Shared{
				Cores:  withAny(own.sharesCPUs),
				Memory: withAny(func(Hardware) bool { return !own.OwnMemory }),
				Disk:   withAny(func(o Hardware) bool { return o.Disk == own.Disk }),
			}
		}
	}
	return shared
}

func (h Hardware) sharesCPUs(other Hardware) bool {
	for i := range min(len(h.CPUs), len(other.CPUs)) {
		if h.CPUs[i]&other.CPUs[i] != 0 {
			return true
		}
	}
	return false
}
