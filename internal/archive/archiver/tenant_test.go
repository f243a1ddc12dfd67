package archiver

import (
	"crypto/rand"
	"testing"

	"github.com/driftwell/driftwell/internal/disk"
	"github.com/driftwell/driftwell/internal/testkit"
)

func TestATenantsArchiveIsBoundedByItsDisk(t *testing.T) {
	if testkit.KnownBug(t, "times its disk") {
		return
	}
	const diskBytes, rewrites = 256 << 10, 32
	r := newRig(t)
	r.record.Tenant, r.record.Spec.Resources.DiskBytes = "mallory", diskBytes
	a, content := r.lead(), make([]byte, diskBytes)
	for range rewrites {
		testkit.Must(rand.Read(content))
		testkit.Must(r.head.WriteAt(r.file, content, 0, 1))
		r.write(true)
		r.must(r.flush(a, false))
	}
	if times := disk.UsedBytes(r.dir) / diskBytes; times > rewrites/2 {
		t.Errorf("within one `keep`, the store has %d times its disk", times)
	}
}
