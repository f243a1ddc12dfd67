package leader

import (
	"fmt"
	"time"

	"github.com/driftwell/driftwell/internal/replica/layout"
	"github.com/driftwell/driftwell/internal/spec"
)

// largestAge is how long a search for the largest files is good for.
const largestAge = 5 * time.Second

const noLayersWarning = "What the app writes outside `state` is lost whenever its container stops, because its " +
	"release is older than the cluster's upgrade. Deploy it again, and those files are replicated too."

// largest is the result of such a search.
type largest struct {
	text string
	at   time.Time
}

// FileWarnings returns what a tenant should know about the service's files.
func (l *Leader) FileWarnings() (warnings []string) {
	warnings = l.litterWarnings()
	current := l.cfg.Store.Releases().Current
	if !current.Spec.Layered {
		warnings = append(warnings, noLayersWarning)
	}
	view := l.cfg.Store.Volume.View()
	defer view.Close()
	used, _, _ := view.Usage()
	quota := current.Spec.Resources.DiskBytes
	if isFilling := quota > 0 && used >= quota-quota/5; !isFilling {
		return warnings
	}
	found := l.largest.Load()
	if found == nil || time.Since(found.at) > largestAge {
		img, _ := l.cfg.Sandbox.Images.Get(current.ImageDigest) // Without it, no layer is called old.
		found = &largest{layout.DescribeLargest(view, current.Spec, img), time.Now()}
		l.largest.Store(found)
	}
	return append(warnings, fmt.Sprintf("The files take %s of the %s that resources.disk allows. %s Put logs and "+
		"caches under `scratch`, or allow more.", spec.FormatSize(used), spec.FormatSize(quota), found.text))
}
