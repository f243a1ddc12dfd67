package capture

import (
	"fmt"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/driftwell/driftwell/internal/fusetrial"
)

// neededCapabilities are those on which cuts and advances rest. The kernel would mount without them, and say nothing.
const neededCapabilities = fuse.CAP_WRITEBACK_CACHE | fuse.CAP_EXPORT_SUPPORT | fuse.CAP_EXPLICIT_INVAL_DATA |
	fuse.CAP_FLOCK_LOCKS

// CheckKernel reports why no view can be mounted on this machine.
func CheckKernel() error { return fusetrial.With(neededCapabilities, func(int) error { return nil }) }

// CheckDirtyLimit reports why the kernel may keep more of an app's writing than [UsualOverdraftBytes] allows for.
func CheckDirtyLimit() error {
	return fusetrial.With(0, func(root int) error {
		return new(pacing).begin(fmt.Sprintf("/proc/self/fd/%d", root))
	})
}
