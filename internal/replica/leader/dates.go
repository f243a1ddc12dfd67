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
	cutOff, until := l.cfg.CutOff(), l.lastDate().Until.At
	if !cutOff && until == 0 || !partOfCut(data).First {
		return nil
	}
	var date entry.CutOff
	if cutOff {
		if date.Until = l.cfg.Instant(); date.Until.At < until {
			return nil
		}
		date.Until.At, date.WallUntil = date.Until.At+dateLasts, time.Now().Add(dateLasts).UnixNano()
	}
	return l.proposeDate(date)
}

// repeatDate follows each proposal. A log drops its oldest entries, so the last date is kept near its end.
func (l *Leader) repeatDate(data []byte) {
	if date := l.lastDate(); date.Until.At != 0 && l.bytesSinceDate.Add(int64(len(data))) > maxBytesAfterDate && partOfCut(data).Last {
		_ = l.proposeDate(date) // the cut has its date already
	}
}

func (l *Leader) proposeDate(date entry.CutOff) error {
	if err := l.cfg.Group.Propose(l.cfg.Term, date.Entry().Encode()); err != nil {
		return err
	}
	l.date.Store(&date)
	l.bytesSinceDate.Store(0)
	return nil
}

func (l *Leader) lastDate() entry.CutOff {
	if date := l.date.Load(); date != nil {
		return *date
	}
	return entry.CutOff{}
}

// maxBytesAfterDate is half of what the log of a sleeping service keeps.
const maxBytesAfterDate = 128 << 10

// dateLasts bounds what dates add to the log. A write that comes less than this before a deletion passes for a later one.
const dateLasts = 250 * time.Millisecond

// partOfCut returns the zero header for any other entry.
func partOfCut(data []byte) patch.Header {
	if e, err := entry.Decode(data); err == nil && e.Kind == entry.Part {
		if header, err := patch.Describe(e.Payload); err == nil {
			return header
		}
	}
	return patch.Header{}
}
