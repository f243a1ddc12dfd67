package main

import (
	"cmp"
	_ "embed"
	"fmt"
	"math"
	"strings"

	"github.com/driftwell/driftwell/test/promises/scenario"
)

// secondsTable has the first and third columns of a whole run's last table.
//
//go:embed seconds.txt
var secondsTable string

// seconds says about how long a scenario takes. One that has not been timed may be the longest.
func seconds(s scenario.Scenario) (took int) {
	if s.NeedsSpareCPU {
		return 0
	}
	for line := range strings.Lines(secondsTable) {
		if _, err := fmt.Sscanf(line, s.Name+" %d", &took); err == nil {
			return took
		}
	}
	return math.MaxInt
}

// longestFirst keeps a run from ending with one long scenario, and all other cores idle.
func longestFirst(a, b scenario.Scenario) int { return cmp.Compare(seconds(b), seconds(a)) }
