package commit

import "time"

// syncInterval takes the place of cutInterval while the app waits in a sync. Such an app groups its own commits, so a
// longer wait would gather little. This only bounds what a loop of syncs can cost the node.
const syncInterval = 500 * time.Microsecond

// Hurry keeps a held attempt's cut, unless that has begun, from waiting for the running writes to finish.
// They may be waiting for the attempt, as for a sync of the app's.
func (p *Pipeline) Hurry(a *Attempt) { p.next.blocksApp = p.next.blocksApp || p.AwaitsNextCut(a) }
