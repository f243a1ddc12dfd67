// Package staying tells a node that is stopping which of its peers are not.
//
// A node asks only once it has begun to stop, and from then on it answers no. So of two nodes that stop
// together, at most one hears that the other stays.
package staying

import (
	"context"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	method      = "replica.stays"
	callTimeout = 5 * time.Second
	// noLasts is how long a no is believed, since that node may have started again.
	noLasts = time.Second
)

// Answer is what is known of a peer.
type Answer int

// A peer that cannot be reached Leaves.
const (
	Unknown Answer = iota
	Stays
	Leaves
)

// Poll has the answers of one node's peers, for all of its services. It is safe for concurrent use.
type Poll struct {
	peers *peer.Mesh

	mu      sync.Mutex
	replies map[id.Node]reply
}

type reply struct {
	answer Answer
	at     time.Time
}

// New returns a Poll that also answers its peers.
func New(peers *peer.Mesh, stopping func() bool) *Poll {
	peer.HandleJSON(peers, method, func(context.Context, id.Node, struct{}) (bool, error) { return !stopping(), nil })
	return &Poll{peers: peers, replies: map[id.Node]reply{}}
}

// Ask returns what is known of a node, and asks it in the background if need be. This node must be stopping.
// A node may begin to stop at any time, so its yes counts only if it has come since the caller was ready to leave.
func (p *Poll) Ask(node id.Node, ready time.Time) Answer {
	p.mu.Lock()
	defer p.mu.Unlock()
	last, asked := p.replies[node]
	outdated := last.answer == Leaves && time.Since(last.at) > noLasts || last.answer == Stays && last.at.Before(ready)
	if asked && !outdated {
		return last.answer
	}
	p.replies[node] = reply{}
	go p.call(node)
	return Unknown
}

func (p *Poll) call(node id.Node) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	stays, err := peer.CallJSON[bool](ctx, p.peers, node, method, struct{}{})
	answer := Leaves
	if stays && err == nil {
		answer = Stays
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.replies[node] = reply{answer, time.Now()}
}
