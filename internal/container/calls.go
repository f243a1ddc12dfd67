package container

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// AllowedCalls lists the system calls of this kernel that some container may make, with some arguments.
// The names are those of the kernel's tracepoints.
func AllowedCalls() (allowed []string, err error) {
	filter := syscallFilter(Config{RealSync: true}) // the one that refuses least
	if filter == nil {
		return nil, errors.New("this build has no filter for system calls")
	}
	root, err := mountNowhere("tracefs", unix.MOUNT_ATTR_RDONLY)
	if err != nil {
		return nil, fmt.Errorf("mount tracefs: %w", err)
	}
	defer func() { _ = unix.Close(root) }()
	tracepoints, err := os.ReadDir(fmt.Sprintf("/proc/self/fd/%d/events/syscalls", root))
	if err != nil {
		return nil, fmt.Errorf("list the kernel's system calls: %w", err)
	}
	var refused []string
	for _, rule := range filter.Syscalls {
		if len(rule.Args) == 0 {
			refused = append(refused, rule.Names...)
		}
	}
	for _, tracepoint := range tracepoints {
		if name, ok := strings.CutPrefix(tracepoint.Name(), "sys_enter_"); ok && !slices.Contains(refused, name) {
			allowed = append(allowed, name)
		}
	}
	return allowed, nil
}
