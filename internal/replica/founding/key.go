package founding

import (
	"fmt"
	"path"
	"regexp"

	"github.com/driftwell/driftwell/internal/state/layers"
	"github.com/driftwell/driftwell/internal/state/volume"
)

// CheckKey refuses an instance whose files are named after another key than its own, unless that is forced. An ordinary
// service keeps the key of its state, but an instance's app must know whose requests it serves.
func (m Material) CheckKey(head *volume.View) error {
	former := m.First.Former.Key
	if former == "" || !m.First.Code.Spec.HasInstances() || m.First.Forced {
		return nil
	}
	asWord := regexp.MustCompile(`(?i)(^|[^a-z0-9])` + regexp.QuoteMeta(former) + `($|[^a-z0-9])`)
	return layers.Walk(head, ".", func(name string, _ volume.Attr) error {
		if !asWord.MatchString(path.Base(name)) {
			return nil
		}
		return fmt.Errorf("%.200q is named after the key %s, so the app may not find it under another. Restore it under "+
			"that key or as an ordinary service, or use --force if the name does not come from the key", name, former)
	})
}
