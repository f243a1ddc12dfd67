package member

// A member that stops cleanly gives other voters a second to put its proof on their disks. Without that it needs a leader to
// return, and there is none if the group has no quorum without it. So it then first waits until their disks take writes.

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

// MethodProbeDisk is the call that [Node.ProbeDisk] answers.
const MethodProbeDisk = "replica.probe-disk"

// holdersTimeout is the default --disk-timeout, after which a node whose disk hangs counts as down.
const holdersTimeout = 10 * time.Second

// ProbeDisk returns once the disk has taken a write.
func (n *Node) ProbeDisk(context.Context, struct{}) (struct{}, error) {
	file, err := n.Disk.Create(filepath.Join(n.Dir, "stop-probe"))
	if err != nil {
		return struct{}{}, err
	}
	_, err = file.WriteAt([]byte{0}, 0)
	return struct{}{}, errors.Join(err, file.Sync(), file.Close())
}

// awaitHolders only delays a clean stop. Whatever the answers are, the stop then goes on as it would have.
func (r *run) awaitHolders() {
	group := r.driver.Status()
	if group.Self == 0 || group.Configuration == nil || group.Configuration.F == 0 {
		return
	}
	var others []id.Node
	for _, m := range group.Members {
		if m.Voter && m.Up && m.Node != r.node.Self {
			others = append(others, m.Node)
		}
	}
	if len(others) != group.Configuration.F { // More are a quorum, and fewer cannot hold a proof.
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), holdersTimeout)
	defer cancel()
	for _, holder := range others {
		_, _, _ = r.node.probes.Do(string(holder), func() (any, error) {
			return peer.CallJSON[struct{}](ctx, r.node.Peers, holder, MethodProbeDisk, struct{}{})
		})
	}
}
