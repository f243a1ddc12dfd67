package limp

import "strings"

// Trial has a letter for each rule that is being tried.
var Trial string

// On reports whether a rule is being tried.
func On(letter string) bool { return strings.Contains(Trial, letter) }

// RiskIf is Risk in a trial, and otherwise Peak.
func (h Health) RiskIf(letter string) float64 {
	if On(letter) {
		return h.Risk()
	}
	return h.Peak
}
