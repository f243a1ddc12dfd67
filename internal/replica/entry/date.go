package entry

import (
	"encoding/json"

	"github.com/driftwell/driftwell/internal/bootclock"
)

// CutOff is the payload of a [Date]. It says that the cuts which follow in its term, up to the next date, were begun out
// of touch with the catalog, and by when. The zero CutOff says that they were not.
type CutOff struct {
	Until bootclock.Instant `json:"until,omitzero"`
	// WallUntil is in Unix nanoseconds.
	WallUntil int64 `json:"wall_until,omitempty"`
}

// Entry returns the date that says so.
func (c CutOff) Entry() Entry {
	payload, _ := json.Marshal(c) // plain data
	return Entry{Kind: Date, Payload: payload}
}

// CutOff returns what a [Date] says.
func (e Entry) CutOff() (c CutOff, _ error) {
	err := json.Unmarshal(e.Payload, &c)
	return c, err
}
