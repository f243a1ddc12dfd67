package suite

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

// costsFile is relative to the repository's root, in which the suite runs.
const costsFile = "test/suite/costs.tsv"

const costsHeading = "# job\tseconds\tcores (`make test-costs` rewrites this file)\n"

// A Cost is what a job took when it was last recorded. A wrong one changes the schedule, and never what is tested.
type Cost struct {
	Seconds float64
	// Cores is the job's processor time divided by Seconds.
	Cores float64
}

// costs are by the job's name.
type costs map[string]Cost

func readCosts() (costs, error) {
	text, err := os.ReadFile(costsFile)
	if err != nil {
		return nil, err
	}
	all := costs{}
	for line := range strings.Lines(strings.TrimPrefix(string(text), costsHeading)) {
		var name string
		var c Cost
		if _, err := fmt.Sscan(line, &name, &c.Seconds, &c.Cores); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", costsFile, line, err)
		}
		all[name] = c
	}
	return all, nil
}

func (all costs) write() error {
	text := []byte(costsHeading)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		text = fmt.Appendf(text, "%s\t%.0f\t%.1f\n", name, all[name].Seconds, all[name].Cores)
	}
	return os.WriteFile(costsFile, text, 0o644)
}
