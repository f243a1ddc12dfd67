package group

import "time"

// waryTime is how long a member whose memory may have gone back waits for a silent voter, which could show that.
const waryTime = 30 * time.Second

// Severed tells the Group that its node has lost its sessions with most peers at once.
func (g *Group) Severed(now time.Duration) {
	g.run(now, func() {
		if g.self != 0 && g.configuration.F > 0 && !g.options.TrustsMemory {
			g.waryUntil = now + waryTime
			g.leaveLeader()
		}
	})
}

// isWary reports whether this member stays out of elections, for lack of a session with some voter.
func (g *Group) isWary() bool {
	meetsAll := g.configuration.countVoters(g.reachable) == g.configuration.voters()
	return !meetsAll && !g.due(g.waryUntil)
}
