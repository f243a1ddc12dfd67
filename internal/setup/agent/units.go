package agent

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/driftwell/driftwell/internal/setup/plan"
	"github.com/driftwell/driftwell/packaging"
)

const (
	nodeUnit    = "driftwell-node.service"
	catalogUnit = "driftwell-catalog.service"
	unitsDir    = "/etc/systemd/system"
	// staleDir has a file for each unit that needs a restart. A reboot does that, and empties it.
	staleDir = "/run/driftwell-stale"
	// steadyAfter is how long a unit that has failed must run, before it counts as running.
	steadyAfter = 10 * time.Second
)

// units returns the contents of the packaged units, by the paths at which they are installed.
func units() map[string]string {
	units := map[string]string{}
	names, _ := fs.Glob(packaging.Files, "systemd/*") // the pattern is sound, and the files are in the program
	for _, name := range names {
		content, _ := packaging.Files.ReadFile(name)
		units[path.Join(unitsDir, path.Base(name))] = string(content)
	}
	return units
}

func (m *Machine) has(path, content string) bool {
	installed, err := m.read(path)
	return err == nil && installed == content
}

func (m *Machine) hasUnits() bool {
	for path, content := range units() {
		if !m.has(path, content) {
			return false
		}
	}
	return true
}

func (m *Machine) installUnits() error {
	for path, content := range units() {
		if m.has(path, content) {
			continue
		}
		err := m.replace(path, 0o644, func(file *os.File) error { _, err := file.WriteString(content); return err })
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *Machine) markStale(unit string) error {
	return errors.Join(os.MkdirAll(m.path(staleDir), 0o700), os.WriteFile(m.path(staleDir, unit), nil, 0o600))
}

// properties returns what systemd says of a unit.
func (m *Machine) properties(ctx context.Context, unit string) (map[string]string, error) {
	text, err := m.Run(ctx, "systemctl", "show", unit,
		"--property=ActiveState,UnitFileState,MainPID,NRestarts,ActiveEnterTimestampMonotonic")
	properties := map[string]string{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), "=")
		properties[name] = value
	}
	return properties, err
}

func (m *Machine) inspectUnit(ctx context.Context, name string) (unit plan.Unit, err error) {
	properties, err := m.properties(ctx, name)
	if err != nil {
		return unit, err
	}
	unit.Enabled = properties["UnitFileState"] == "enabled"
	hasFailedLately := properties["NRestarts"] != "0" && m.age(properties) < steadyAfter
	unit.Running = properties["ActiveState"] == "active" && !hasFailedLately
	if unit.Running {
		unit.Stale = m.exists(path.Join(staleDir, name)) || !m.runsInstalled(properties["MainPID"])
	}
	return unit, nil
}

// age returns how long a unit has been active.
func (m *Machine) age(properties map[string]string) time.Duration {
	// If either is unreadable, the age is short or the machine's own.
	text, _ := m.read("/proc/uptime")
	seconds, _, _ := strings.Cut(text, " ")
	uptime, _ := time.ParseDuration(seconds + "s")
	micros, _ := strconv.ParseInt(properties["ActiveEnterTimestampMonotonic"], 10, 64)
	return uptime - time.Duration(micros)*time.Microsecond
}

// runsInstalled is false if the process's program has been replaced since it started, as by a package.
func (m *Machine) runsInstalled(pid string) bool {
	running, err := os.Stat(m.path("/proc", pid, "exe"))
	if err != nil {
		return true // It has just ended, and will start with the installed one.
	}
	installed, err := os.Stat(m.path(programPath))
	if err != nil {
		installed, err = os.Stat(m.path(packagedPath))
	}
	return err == nil && os.SameFile(running, installed)
}

// chosenUnits returns the names of those that the machine should run, and that match.
func chosenUnits(found plan.Found, matches func(plan.Unit) bool) (names []string) {
	if found.Files.Catalog != "" && matches(found.CatalogUnit) {
		names = append(names, catalogUnit)
	}
	if matches(found.NodeUnit) {
		names = append(names, nodeUnit)
	}
	return names
}

func (m *Machine) start(ctx context.Context, found plan.Found) error {
	if names := chosenUnits(found, func(u plan.Unit) bool { return !u.Enabled }); len(names) > 0 {
		if _, err := m.Run(ctx, "systemctl", append([]string{"enable", "--no-reload"}, names...)...); err != nil {
			return err
		}
	}
	return m.restart(ctx, found, func(u plan.Unit) bool { return !u.Running })
}

func (m *Machine) restart(ctx context.Context, found plan.Found, matches func(plan.Unit) bool) error {
	names := chosenUnits(found, matches)
	if _, err := m.Run(ctx, "systemctl", "daemon-reload"); err != nil || len(names) == 0 {
		return err
	}
	if _, err := m.Run(ctx, "systemctl", append([]string{"restart"}, names...)...); err != nil {
		return err
	}
	for _, name := range names {
		if err := os.RemoveAll(m.path(staleDir, name)); err != nil {
			return err
		}
	}
	return nil
}
