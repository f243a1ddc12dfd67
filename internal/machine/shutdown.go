package machine

import (
	"context"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

// initTimeout allows for an init system that is busy stopping everything else.
const initTimeout = 10 * time.Second

// IsShuttingDown reports whether the init system is stopping the whole machine. It knows systemd, OpenRC and System V.
func IsShuttingDown() bool {
	ctx, cancel := context.WithTimeout(context.Background(), initTimeout)
	defer cancel()
	return isShuttingDown(os.DirFS("/"), func(program string, args ...string) string {
		out, _ := exec.CommandContext(ctx, program, args...).Output() // systemctl fails unless all is well.
		return string(out)
	})
}

// isShuttingDown is given a function that returns a command's output, which is empty if there is no such program.
func isShuttingDown(root fs.FS, outputOf func(program string, args ...string) string) bool {
	if _, err := fs.Stat(root, "run/systemd/system"); err == nil {
		return strings.TrimSpace(outputOf("systemctl", "is-system-running")) == "stopping"
	}
	if level, err := fs.ReadFile(root, "run/openrc/softlevel"); err == nil {
		return slices.Contains([]string{"shutdown", "reboot"}, strings.TrimSpace(string(level)))
	}
	_, level, _ := strings.Cut(strings.TrimSpace(outputOf("runlevel")), " ") // which follows the previous one
	return level == "0" || level == "6"
}
