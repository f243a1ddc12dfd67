package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/driftwell/driftwell/internal/control/vouch"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
	"github.com/driftwell/driftwell/internal/peer"
)

const (
	vouchInterval = 250 * time.Millisecond
	// vouchPatience is how long a word is repeated while no member goes on. It outlasts the wait for a young catalog.
	vouchPatience = 15 * time.Second
)

// giveWord serves one round of `driftwell node vouch`.
func giveWord(peers *peer.Mesh) func(*http.Request, vouch.Word) (map[id.Node]vouch.Answer, error) {
	return func(r *http.Request, word vouch.Word) (map[id.Node]vouch.Answer, error) {
		if err := word.Check(peers); err != nil {
			return nil, errorf(Conflict, "%v", err)
		}
		answers, err := vouch.Give(r.Context(), peers, word)
		if err != nil {
			return nil, errorf(Conflict, "not every node took the word: %v", err)
		}
		return answers, nil
	}
}

// Vouch says that the disks of some nodes were not restored, and that others are off. It repeats that until all the
// members on the first have rejoined their groups, or no more do. It returns each node's last answer.
func (c *Client) Vouch(ctx context.Context, nodes, off []id.Node) (map[id.Node]vouch.Answer, error) {
	word := vouch.Word{Nodes: nodes, Off: off, Tickets: map[id.Node]vouch.Ticket{}}
	fewest, advancedAt := -1, time.Now()
	for given := false; ; given = true {
		answers, err := ask[map[id.Node]vouch.Answer](ctx, c, "POST", "/v1/vouchers", word)
		if err != nil {
			return nil, err
		}
		waiting := 0
		for node, answer := range answers {
			word.Tickets[node] = answer.Ticket
			waiting += answer.Waiting
		}
		switch {
		case !given:
			continue
		case waiting == 0:
			return answers, nil
		case fewest < 0 || waiting < fewest:
			fewest, advancedAt = waiting, time.Now()
		case time.Since(advancedAt) > vouchPatience:
			return answers, nil
		}
		if !notify.Sleep(ctx, vouchInterval) {
			return nil, ctx.Err()
		}
	}
}
