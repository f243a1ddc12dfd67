// Package machine says what a node's machine knows of itself, apart from its disks.
package machine

import (
	"bytes"
	"io/fs"
	"os"
	"sync"

	"github.com/zeebo/xxh3"
)

// ID tells this machine from others, and outlives its reboots. It is zero if the firmware does not say.
var ID = sync.OnceValue(func() uint64 { return idOf(os.DirFS("/")) })

// idOf passes over /etc/machine-id, which is copied with the disk.
func idOf(root fs.FS) uint64 {
	for _, path := range []string{"sys/class/dmi/id/product_uuid", "sys/firmware/devicetree/base/serial-number"} {
		if text, err := fs.ReadFile(root, path); err == nil && len(bytes.Trim(text, "0-\n\x00")) > 0 {
			return xxh3.Hash(bytes.ToLower(text)) | 1
		}
	}
	return 0
}
