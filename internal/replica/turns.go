package replica

import (
	"github.com/driftwell/driftwell/internal/fair"
	"github.com/driftwell/driftwell/internal/threads"
)

// maxFetches is above what permits allow a site, so large copies never keep small ones waiting.
const maxFetches = 8

// turns rations the work that many of a node's members may want at once.
type turns struct {
	// opens is for opening and closing volumes, starts for starting containers, and fetches for copies.
	opens, starts, fetches *fair.Turnstile
}

func newTurns() turns {
	cpus := threads.Most()
	return turns{opens: fair.NewTurnstile(max(4, cpus)), starts: fair.NewTurnstile(max(2, cpus)), fetches: fair.NewTurnstile(maxFetches)}
}
