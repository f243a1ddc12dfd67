package rewind

import (
	"io/fs"
	"regexp"
	"slices"
	"strings"
)

// cpuFlags is there only on x86. Other processors do not say whether they are a guest's.
var cpuFlags = regexp.MustCompile(`(?m)^flags\s*:(.*)$`)

// IsImpossible reports whether the machine with that root directory is known to be a physical one.
func IsImpossible(root fs.FS) bool {
	info, _ := fs.ReadFile(root, "proc/cpuinfo") // Without it nothing is known.
	flags := cpuFlags.FindSubmatch(info)
	return flags != nil && !slices.Contains(strings.Fields(string(flags[1])), "hypervisor")
}

// IsAnnounced reports whether the machine has a generation ID, which its kernel watches.
func IsAnnounced(root fs.FS) bool {
	devices, _ := fs.Glob(root, "sys/bus/*/drivers/vmgenid/*/driver") // The pattern is sound.
	return len(devices) > 0
}
