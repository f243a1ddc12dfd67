package leader

// A group that is cut off from the catalog may be serving a service that has been deleted by force. Each member must later be
// able to tell that from its log alone, and a cut shows its time only to a copy that it fits. So such a leader dates its cuts.

import (
	"time"

	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/replica/entry"
	"github.com/driftwell/driftwell/internal/state/patch"
)

// logEnd is what a member's Leaders have last proposed. They share it, since a term has a new one after
// each sleep, and a request may still propose through the one before.
type logEnd struct {
	// turn is held through each proposal and its dates, and guards the rest.
	turn chan struct{}
	// midCutIn is the term in which a cut is half proposed, or zero. A date would discard that cut.
	midCutIn       id.Term
	bytesSinceDate int
}

// dateCut comes before each proposal. It proposes a date if that begins a cut for which the last one does not hold.
func (l *Leader) dateCut(data []byte) error {
	cutOff, until := l.cfg.CutOff(), l.lastDate().Until.At
	if !cutOff && until == 0 || !partOfCut(data).First {
		return nil
	}
	var date entry.CutOff
	if cutOff {
		if l.cfg.Instant().At < until {
			return nil
		}
		date = l.newDate()
	}
	return l.proposeDate(date)
}

// repeatDate follows each proposal. A log drops its oldest entries, so a date is kept near its end.
func (l *Leader) repeatDate(data []byte) {
	end, part := &l.cfg.Memory.logEnd, partOfCut(data)
	if e, _ := entry.Decode(data); part.Last || e.Kind == entry.Barrier { // Propose has checked it
		end.midCutIn = 0
	} else if e.Kind == entry.Part {
		end.midCutIn = l.cfg.Term
	}
	date, cutOff := l.lastDate(), l.cfg.CutOff()
	if !cutOff && date.Until.At == 0 {
		end.bytesSinceDate = 0
		return
	}
	end.bytesSinceDate += len(data) + entryOverheadBytes
	if end.bytesSinceDate <= maxBytesAfterDate || end.midCutIn == l.cfg.Term || !cutOff && !part.Last {
		return
	}
	// The last cut may be another Leader's. All that is known of it then is that it is past.
	if date.Until.At == 0 || l.ctx.Err() != nil {
		date = l.newDate()
	}
	_ = l.proposeDate(date) // the next proposal tries again
}

func (l *Leader) newDate() entry.CutOff {
	until := l.cfg.Instant()
	until.At += dateLasts
	return entry.CutOff{Until: until, WallUntil: time.Now().Add(dateLasts).UnixNano()}
}

func (l *Leader) proposeDate(date entry.CutOff) error {
	if err := l.cfg.Group.Propose(l.cfg.Term, date.Entry().Encode()); err != nil {
		return err
	}
	l.date.Store(&date)
	l.cfg.Memory.logEnd.bytesSinceDate = 0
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

// entryOverheadBytes is more than the log adds to an entry.
const entryOverheadBytes = 128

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
