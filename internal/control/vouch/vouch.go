// Package vouch carries an operator's word, that some nodes' disks were not restored and that other nodes are off,
// to all the members on those nodes. Each member decides for itself what the word allows: see [group.Group.Vouch].
//
// The word is stored nowhere, and a member acts on it only for a few seconds. So the operator's command repeats it
// until every member has gone on. Each round shows the tickets that the nodes gave in the round before. A node thus
// refuses a word that arrives late, or that was meant for an earlier process, whose disk may have been another.
//
// The package starts goroutines only within [Give].
package vouch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	method = "vouch.word"
	// ticketLifetime allows for a round at a busy node, and a slow link to the operator.
	ticketLifetime = 15 * time.Second
	roundTimeout   = 10 * time.Second
	// maxExamples bounds a node's answer, however many services it has.
	maxExamples = 10
)

// Word is one round of an operator's command.
type Word struct {
	Nodes []id.Node `json:"nodes"`
	Off   []id.Node `json:"off"`
	// Tickets are from the last round's answers. A node that has none here only gives one.
	Tickets map[id.Node]Ticket `json:"tickets"`
}

// Ticket names a node's process, and a moment on its clock.
type Ticket struct {
	Process uint64        `json:"process,string"`
	At      time.Duration `json:"at_ns"`
}

// Answer is what one node says in one round.
type Answer struct {
	Ticket Ticket `json:"ticket"`
	// Waiting counts its members that have yet to rejoin their groups, and Examples says why for some of them.
	Waiting  int      `json:"waiting"`
	Examples []string `json:"examples"`
}

// Check returns an error if the word contradicts itself, or calls a node off that this one can see running.
func (w Word) Check(peers *peer.Mesh) error {
	if len(w.Nodes) == 0 {
		return errors.New("name the nodes whose disks you vouch for")
	}
	for _, node := range w.Off {
		if slices.Contains(w.Nodes, node) {
			return fmt.Errorf("%s cannot be both vouched for and off", node)
		} else if node == peers.Self() || peers.Alive(node) {
			return fmt.Errorf("%s is running, so it is not off", node)
		}
	}
	return nil
}

// Give takes one round of a word to all its nodes.
func Give(ctx context.Context, peers *peer.Mesh, word Word) (map[id.Node]Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	var failures []error
	answers := map[id.Node]Answer{}
	for _, node := range slices.Compact(slices.Sorted(slices.Values(word.Nodes))) {
		calls.Go(func() {
			answer, err := peer.CallJSON[Answer](ctx, peers, node, method, word)
			mu.Lock()
			defer mu.Unlock()
			answers[node] = answer
			if err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", node, err))
			}
		})
	}
	calls.Wait()
	return answers, errors.Join(failures...)
}

// Handle has a node take words. tell gives one to each member, and returns, for each that has yet to rejoin, why.
func Handle(peers *peer.Mesh, clock func() time.Duration, tell func(off []id.Node) []string) {
	process := rand.Uint64()
	peer.HandleJSON(peers, method, func(_ context.Context, _ id.Node, word Word) (Answer, error) {
		ticket, shown := word.Tickets[peers.Self()]
		switch err := word.Check(peers); {
		case err != nil:
			return Answer{}, err
		case !shown:
			return Answer{Ticket: Ticket{process, clock()}}, nil
		case ticket.Process != process:
			return Answer{}, errors.New("it has restarted since the command began; repeat that if it is still true")
		case clock()-ticket.At > ticketLifetime:
			return Answer{}, errors.New("the command took too long to reach it; repeat that if it is still true")
		}
		waiting := tell(word.Off)
		slices.Sort(waiting)
		return Answer{Ticket{process, clock()}, len(waiting), waiting[:min(len(waiting), maxExamples)]}, nil
	})
}
