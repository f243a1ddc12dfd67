package group

import (
	"errors"
	"time"
)

// ErrSevered ends a run whose memory may have gone back. The next one rejoins as after a power cut.
var ErrSevered = errors.New("this node lost most of its peers at once, so it may have been restored with its memory")

// Severed tells the Group that its node has lost its sessions with most peers at once.
func (g *Group) Severed(now time.Duration) {
	g.run(now, func() {
		if g.self != 0 && g.configuration.F > 0 && !g.options.TrustsMemory {
			g.fail(ErrSevered)
		}
	})
}
