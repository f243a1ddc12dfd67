package replica

import (
	"fmt"

	"github.com/driftwell/driftwell/internal/id"
)

// vouch gives an operator's word to every member, and returns why some have yet to rejoin their groups.
func (h *Host) vouch(off []id.Node) (waiting []string) {
	if !h.hasMembers.Load() {
		return []string{"the node has yet to start its members"}
	}
	for _, m := range h.allMembers() {
		if !id.IsInstance(m.ID.Name) {
			m.Want()
		}
		if err := m.Vouch(off); err != nil {
			waiting = append(waiting, fmt.Sprintf("%s: %v", m.ID.Name, err))
		}
	}
	return waiting
}
