package capture

import (
	"fmt"
	"os/exec"
	"syscall"
	"testing"

	"github.com/driftwell/driftwell/internal/state/volume"
	"github.com/driftwell/driftwell/internal/testkit"
)

// BenchmarkChown is the first thing that many images do at a start, on a cold mount.
func BenchmarkChown(b *testing.B) {
	const dirs, each = 400, 50
	head := testkit.Must(newVolume(b, volume.Options{}).Head())
	for d := range dirs {
		dir := testkit.Must(head.Create(volume.RootInode, fmt.Sprint(d), volume.NewFile{Mode: syscall.S_IFDIR | 0o755}, 1))
		for f := range each {
			testkit.Must(head.Create(dir.Inode, fmt.Sprint(f), volume.NewFile{Mode: syscall.S_IFREG | 0o644}, 1))
		}
	}
	for b.Loop() {
		m := mountView(b, head, Options{})
		check(b, exec.Command("chown", "-R", "0:0", m.Dir()).Run())
		b.StopTimer()
		b.Log(m.server.Requests())
		check(b, m.Close())
		b.StartTimer()
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*dirs*each), "µs/file")
}
