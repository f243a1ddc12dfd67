package pipeline

import "time"

// syncInterval takes the place of cutInterval while the app waits in a sync. Such an app groups its own commits, so a
// longer wait would gather little. This only bounds what a loop of syncs can cost the node.
const syncInterval = 500 * time.Microsecond

// HoldSync is [Pipeline.Hold] for a sync of the app's. Its cut does not wait for the running writes to finish, since
// they may be waiting for that sync.
func (p *Pipeline) HoldSync(a *Attempt) {
	p.Hold(a)
	p.Hurry(a)
}

// Hurry does the same for an attempt that is held already, unless its cut has begun.
func (p *Pipeline) Hurry(a *Attempt) { p.next.blocksApp = p.next.blocksApp || p.AwaitsNextCut(a) }
