package leader

// A group that is cut off from the catalog may be serving a service that has been deleted by force. Each member must later be
// able to tell that from its log alone, and a cut shows its time only to a copy that it fits. So such a leader dates its cuts.

import (
	"time"

	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/state/patch"
)

// dateCut comes before each proposal. It proposes a date if that begins a cut for which the last one does not hold.
func (l *Leader) dateCut(data []byte) error {
	cutOff, until := l.cfg.CutOff(), time.Duration(l.datedUntil.Load())
	if !cutOff && until == 0 || !beginsCut(data) {
		return nil
	}
	var date entry.CutOff
	if cutOff {
		if date.Until = l.cfg.Instant(); date.Until.At < until {
			return nil
		}
		date.Until.At, date.WallUntil = date.Until.At+dateLasts, time.Now().Add(dateLasts).UnixNano()
	}
	if err := l.cfg.Group.Propose(l.cfg.Term, date.Entry().Encode()); err != nil {
		return err
	}
	l.datedUntil.Store(int64(date.Until.At))
	return nil
}

// dateLasts bounds what dates add to the log. A write that comes less than this before a deletion passes for a later one.
const dateLasts = 250 * time.Millisecond

func beginsCut(data []byte) bool {
	e, err := entry.Decode(data)
	if err != nil || e.Kind != entry.Part {
		return false
	}
	header, err := patch.Describe(e.Payload)
	return err == nil && header.First
}
