package release

import "slices"

// Awaiting sets [Release.AwaitsInheritance] in the current release.
func (h History) Awaiting(inheritance bool) History {
	h = slices.Clone(h)
	for i := range h {
		h[i].AwaitsInheritance = inheritance && h[i].State == Current
	}
	return h
}
