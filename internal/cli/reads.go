package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/driftwell/driftwell/internal/admin"
	"github.com/driftwell/driftwell/internal/control/status"
	"github.com/driftwell/driftwell/internal/control/traffic"
	"github.com/driftwell/driftwell/internal/spec"
)

// refusalCauses explains the reasons for which readers refuse reads. A newer node may give a reason that is not listed.
var refusalCauses = map[string]string{
	"starting":      "a reader was starting",
	"no-container":  "no reader could run; see `driftwell events`",
	"failed":        "a reader gave no answer; see `driftwell logs`",
	"lagging":       "the copy had not yet got what the client had seen",
	"unquiet":       "write requests overlapped, so there was no new state that a reader may show",
	"outdated":      "the reader showed an older state than the client had seen",
	"busy":          "the reader had too many reads",
	"stream":        "they were streams or long polls",
	"changed-files": "the app changed its files while reading; `driftwell check` says which",
	"called-out":    "the app calls the outside network, which only the primary may",
}

// describeNearness says what share of the latest reads waited for no far site, or nothing if there were none.
// Only the gateways know that: a reader beside the client may have waited for the primary or a voter.
func describeNearness(latest admin.Traffic) string {
	all := latest.NearReadsPerSecond + latest.FarReadsPerSecond
	if all == 0 {
		return ""
	}
	return fmt.Sprintf("%.1f%% of the last %v's %.0f reads waited at most %v beyond the app's own time",
		100*latest.NearReadsPerSecond/all, traffic.Window, all*traffic.Window.Seconds(), traffic.NearWithin)
}

// describeReads says what share of a service's reads its readers have answered, and then each cause of the rest.
func describeReads(service status.Service) (lines []string) {
	var byReaders, atPrimary, linearizable uint64
	refused := map[string]uint64{}
	for _, m := range service.Members {
		byReaders, atPrimary = byReaders+m.ReadsAnswered, atPrimary+m.ReadsAtPrimary
		linearizable += m.LinearizableAtPrimary
		for reason, count := range m.ReadsRefused {
			refused[reason] += count
		}
	}
	if byReaders+atPrimary == 0 {
		return nil
	}
	lines = append(lines, fmt.Sprintf("readers answered %.1f%% of %d, and the primary's app the other %d",
		100*float64(byReaders)/float64(byReaders+atPrimary), byReaders+atPrimary, atPrimary))
	cause := func(count uint64, text string) {
		if count > 0 {
			lines = append(lines, fmt.Sprintf("%d: %s", count, text))
		}
	}
	if service.Readers == spec.ReadersNone {
		cause(atPrimary, "the spec asks for no `readers`, so the primary serves every route")
		return append(lines, "`driftwell plan` says why it is not nearer, and `driftwell check` which readers may do")
	}
	untried := atPrimary
	if service.Readers == spec.ReadersSnapshot {
		cause(linearizable, "they were linearizable, which needs `readers: live`")
		untried -= linearizable
	}
	reasons := slices.Sorted(maps.Keys(refused))
	slices.SortStableFunc(reasons, func(a, b string) int { return cmp.Compare(refused[b], refused[a]) })
	for _, reason := range reasons {
		cause(refused[reason], cmp.Or(refusalCauses[reason], reason))
		untried -= min(untried, refused[reason]) // one read may be refused twice
	}
	cause(untried, "no reader was tried, since the primary was nearest or the nearer ones had just refused other reads")
	return lines
}
