package release

import "github.com/driftwell/driftwell/internal/spec"

// ReadersNotice is what a tenant is told while the current release has [Release.ReadersWithdrawn].
const ReadersNotice = "this service had snapshot readers by default, and readers must now be asked for, so the primary answers every read. " +
	"Run `driftwell check`, add the `readers` that it recommends to the spec, and deploy again"

// withdrawUnaskedReaders changes a history that was written when the default was `readers: snapshot`.
// Such readers are wrong for some apps, so a release keeps them only if its tenant asked for them.
func (b History) withdrawUnaskedReaders() {
	for i := range b {
		r := &b[i]
		if r.Spec.Readers != spec.ReadersSnapshot || r.State != Current && r.State != Pending {
			continue
		}
		if declared, err := spec.Parse("spec", []byte(r.Source)); err == nil && declared.Readers == spec.ReadersNone {
			r.Spec.Readers, r.ReadersWithdrawn = spec.ReadersNone, r.Spec.HasWeakReads()
		}
	}
}
