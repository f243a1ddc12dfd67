package member

// Version 1 restored a backup without recording its source, and wiped the ledger's note that it had forgotten keys.
// All that shows it is the reason of the first release. See journal/data-of-version-1.md.

import (
	"context"
	"time"

	"github.com/driftwell/driftwell/internal/control/catalog"
	"github.com/driftwell/driftwell/internal/control/release"
	"github.com/driftwell/driftwell/internal/id"
	"github.com/driftwell/driftwell/internal/notify"
)

// hasLostSources reports whether the service began as a backup, and the catalog does not say of which service.
func (m *Member) hasLostSources(history release.History) bool {
	record := m.record()
	if record.ID != m.ID || record.State != catalog.Ready || id.IsInstance(m.ID.Name) {
		return false
	}
	return record.RestoredFrom.AreLost() || record.RestoredFrom.IsEmpty() && history.BeganAsBackup()
}

// publishLostSources has the gateways count the keys of all earlier services as inherited.
func (m *Member) publishLostSources(ctx context.Context) {
	const retryDelay = 5 * time.Second
	for m.record().RestoredFrom.IsEmpty() {
		_, err := m.node.Catalog.EditSuccessor(ctx, m.ID.Name, catalog.NoteLostSources(m.ID))
		if err == nil || !notify.Sleep(ctx, retryDelay) {
			return
		}
	}
}
