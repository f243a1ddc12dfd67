package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/driftwell/driftwell/internal/id"
)

const (
	// catalogPatience is how long a request waits for the catalog, and the least time between two questions about one service.
	catalogPatience = 2 * time.Second
	maxUndone       = 32
)

// undone lists later incarnations of a service that a restore of the whole cluster has undone. Clients still have their tokens.
// The zero value is ready, and safe for concurrent use.
type undone struct {
	mu           sync.Mutex
	incarnations []id.Incarnation // never changed in place
	askAt        time.Duration
}

func (u *undone) list() []id.Incarnation {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.incarnations
}

// learn reports whether a token's incarnation has been undone. The catalog had that before the token was signed, so if it
// now has the earlier one, it has gone back. The earlier one's primary cannot tell: it may be cut off together with this node.
func (u *undone) learn(ctx context.Context, cfg *Config, known id.Service, later id.Incarnation) bool {
	u.mu.Lock()
	now := cfg.Clock()
	mayAsk := cfg.IsCurrent != nil && now >= u.askAt
	if mayAsk {
		u.askAt = now + catalogPatience
	}
	u.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, catalogPatience)
	defer cancel()
	if !mayAsk || !cfg.IsCurrent(ctx, known) {
		return false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.incarnations = append(slices.Clone(u.incarnations[max(0, len(u.incarnations)+1-maxUndone):]), later)
	return true
}
